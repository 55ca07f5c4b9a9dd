# C3. A temporary id was replaced by the id of another table's row

**Found by.** The review of b9051ec.

**How it showed.** A mutator inserted into `members`, and on the backend first into `audit_log`. Deleting the new member by its temporary id deleted
another member.

**Cause.** A table's ids lie in one of 1,000 slots of the write's block, chosen by a hash of its name. Two tables with the same slot shared one count.

**Fix.** A table takes the first free slot from its hash. A mutator's write lists the app's serial tables, which take their slots first, so every tab
and every later version of the app comes to the same slots. Row operations need no list, since the node reports their ids in the client's order.

**Test.** packages/client/test/temporary.test.ts.

**Cost.** Each write of a mutator carries the names of the serial tables, on the device and to the node.

**What lost, and what remains.** Slots that follow from the present schema alone would need no list, but would change under pending writes when the
app is updated.
