# Q71. A mutator's read of `citext` depended on where the schema was generated

**Found by.** A tester of an earlier fix.

**How it showed.** On the backend, `like`, `<` and `>` on a `citext` column gave wrong rows, with no error, if the operand had a capital that the database knows and the generated schema does not, or the reverse.
That is so for a schema from a developer's database with another version of Unicode, or from before the fix of [Q41](Q41-ilike-and-versions-of-unicode.md).

**Cause.** Postgres lowercased the column, but JavaScript lowercased the operand, by the schema's `fold`.

**Fix.** Postgres lowercases both. A device was never affected, since it has its types from its node.

**Test.** `packages/server/test/citext.test.ts`. **Cost.** None.
