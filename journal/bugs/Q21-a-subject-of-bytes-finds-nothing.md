# Q21. A test of a `bytea` column against the claim `sub` found nothing in TypeScript

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** `where(column, "=", claim("sub"))` on a `bytea` column was complete and empty, although the node had sent the rows.

**Cause.** A subject counts only if it is spelled as Postgres prints the value. The client compared it with JavaScript's text of a `Uint8Array`, such as `0,255`.

**Fix.** For `bytea`, the client takes hexadecimal in lower case, as nodes do.

**Test.** `subject-bytes.txt` in the corpus, which every evaluator runs.

**Cost.** None.
