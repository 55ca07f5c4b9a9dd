# DEV22. A temporary id from another tab or process was saved as a number (partly open)

**Found by.** Known from the last round, and shown by an independent tester of the TypeScript client.

**How it showed.** A second client, in memory, wrote a new row's id to a column with no foreign key. Postgres had the 16 digits.

**Cause.** A client knows only the ids that its own page or storage has given out.

**Fix.** Tabs share what they have given out through `localStorage`. Postgres rejects a write with a number that has stood for a row of the same user, and now remembers the ids of Go's row inserts too.

**What failed.** A row that is still pending in another process is known nowhere ([3141](../3141-two-things-that-a-device-cannot-tell.md)). To look among all users' ids would let one user keep any number out of the others' writes, since a client chooses its ids.

**Tests.** `foreign-ids.test.ts`. `dev22.known.ts` is expected to fail.

**Cost.** An operation with a number of that form takes one more statement, and such a mutator a round trip. A Go client's insert leaves a note, as TypeScript's does.
