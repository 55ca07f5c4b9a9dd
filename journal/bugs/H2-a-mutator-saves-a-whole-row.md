# H2. The backend rejected a whole row that the device had shown

**How it showed.** A mutator that saved `{ ...row, title }` was shown on the device and then rejected, if the row had related rows, or a column that was added after the backend's schema was generated.

**Found by.** A tester of the clients.

**Cause.** The device and the backend each had their own test of which fields to write. The backend's threw for any field that was not a column of its schema, even in a delete.

**Fix.** Both use `writtenFields`. That mends related rows, and every delete.

**Test.** `packages/server/test/whole-rows.test.ts`.

**Cost.** None.

## A column that the backend's schema lacks

The row comes from the client, and the backend cannot tell an added column from one that is kept from clients, such as `is_admin`. Three ways to save such a write at once were weighed, and none is safe:

- Writing the field lets any client write any hidden column.
- Leaving it out reports a write as saved without its effect, when a newer app has changed that column.
- Leaving it out only if it equals the stored value lets a client test guesses at a hidden column.

**Fix.** The write waits for the backend's next release. The backend's rejection names the column, and the node, which knows what is synced, decides (`judgeUnknown` in `internal/write/mutator.go`). If the column is synced, the node sends the write again,
and `levada status` and both logs say to run `levada generate`. If not, it records the rejection, once it has caught up with Postgres.

**What lost.** Having the backend ask Postgres whether the column exists. A column that is no longer synced exists too, so an old device's write would wait for a release that never comes.

**Test.** The first case of `packages/server/test/releases.test.ts`.

**Cost.** The client's later writes wait too, for as long as the backend is not released. The contract has one more optional field.

## A column that has two names

With Drizzle, the backend's next release may know `page_count` as `pageCount`, while an older app has it under Postgres's name. Taking either name would let a client past a mutator that
removes a field by its name, as in `const { isAdmin, ...rest } = row`. So the field is left out if the device says that it is unchanged, and is never written. A newer app also tells Postgres's name for its field, so that its write waits for the backend.
[W162](W162-a-queued-row-with-a-dropped-column.md) has the mechanism, and what is left.
