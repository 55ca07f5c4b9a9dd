# Q41. `ilike` has the capitals of Unicode 15, whatever the database has (open)

**How it shows.** We compared Postgres's `lower` with ours for every character. They agree under ICU 72, and under the C library 2.36 in English, Swedish and German.
ICU 60 lacks 129 of our capitals, among them Georgian's, and the builtin locales of Postgres 18 have 27 that we lack. So `ilike` with a Georgian letter finds its capital where such a Postgres does not.

**Cause.** Only `citext` learns the database's version of Unicode ([U14](bug-U14-capitals-that-postgres-does-not-know.md)).

**Why it is open.** The same remedy would have to lowercase a probe under each column's collation, and describing a table may read only the catalog's rows. It would add the list of capitals to every text column, and not help with a newer Unicode.
Refusing the patterns that have such a letter would refuse every search in Georgian. We built neither. `TestIlikeKnowsTheCapitalsThatItsDatabaseKnows` shows the bug.
