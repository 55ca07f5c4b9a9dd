# H2. The backend rejected a whole row that the device had shown

**How it showed.** A mutator that saved `{ ...row, title }` was shown on the device and then rejected, if the row had related rows, or a column that was added after the backend's schema was generated.

**Found by.** A tester of the clients.

**Cause.** The device and the backend each had their own test of which fields to write. The backend's threw for any field that was not a column of its schema, even in a delete.

**Fix.** Both use `writtenFields`. That mends related rows, and every delete.

**Test.** `packages/server/test/whole-rows.test.ts`.

**Cost.** None.

**Still open:** an insert, update or upsert with a column that the backend's schema lacks is rejected, and has no effect (`h2.known.ts`). The row comes from the client, and the backend cannot tell an added column from one that is kept from clients, such as `is_admin`. Three ways were weighed, and none was built:

- Writing the field lets any client write any hidden column.
- Leaving it out reports a write as saved without its effect, when a newer app has changed that column. That is worse than the rejection.
- Leaving it out only if it equals the stored value lets a client test guesses at a hidden column.

The third would be safe if the node told the backend which columns this user may read, which is a change of their contract.
