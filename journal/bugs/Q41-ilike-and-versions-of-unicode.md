# Q41. `ilike` had the capitals of Unicode 15, whatever the database had

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** ICU 60 lacks 129 of our capitals, among them Georgian's, and the builtin locales of Postgres 18 have 27 that we lack. So `ilike` with a Georgian letter found its capital where such a Postgres did not.
A TypeScript client went by its own engine's Unicode, and so could disagree with its node too.

**Cause.** Only `citext` learned the database's version of Unicode ([U14](U14-capitals-that-postgres-does-not-know.md)), and only if that was older than ours.

**Fix.** `levada.capitals` lowercases a probe under each column's collation. For an older Unicode, the type's `lower` lists the capitals to leave alone. For a newer one, Postgres lists the pairs that it adds, and nodes and clients apply those.
A TypeScript client never lets its engine lowercase the characters in those ranges. `citext` gets the newer pairs too. The index of trigrams does not know them, so a pattern's pieces end at such a letter.

Describing a table otherwise reads only the catalog's rows. This asks a library, whose answer is the same in every snapshot. It asks by way of a collation in `pg_catalog` where there is one, since that needs no right and is not dropped.

**Tests.** `TestEveryCharacterIsLowercasedAsItsCollationDoes`, `TestIlikeKnowsTheCapitalsThatItsDatabaseKnows` and `packages/client/test/capitals.test.ts`.

**Cost.** Describing a text column that is not in the locale C takes one more statement. Where the library's Unicode is not 15, each such column's type is some hundred bytes longer, and `ilike` copies each text that is not ASCII.

**The limit.** The ranges that are probed hold every capital up to Unicode 17. A later version that puts one elsewhere needs that range in `levada.capitals` and in `replica/equality.ts`.

**What an attack found.** The backend lowercased the operand of a `citext` test by the generated schema, which may be older than the database ([Q71](Q71-the-backend-lowercased-by-its-schema.md)).
Describing a collation, with its capitals, takes 0.14 ms on Postgres 15 and 18.
