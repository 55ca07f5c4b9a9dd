# CK4. After a restore, another's change of a row rejected a queued mutator

**Found by.** The black-box check, in its run of restores in a row (seed 1470109).

**How it showed.** A mutator that changes only its device's own row was rejected as `missing_id`. Another device changed a new note while it ran, and the mutator had random numbers among its arguments.

**Cause.** [Each such number is a suspect](../1320-a-write-carries-its-basis.md). The commit failed if a suspect's row had another place or another `xmax` than at the start, whoever had changed or locked it.

**Fix, in part.** That no longer counts if the mutator's locks and Postgres's counts of rows show that it has only read the row's table, or only inserted there. The locks alone were not enough: at seed 1470131 a mutator that inserts a note was rejected, likely for this cause.

**The rest.** A changed row now counts only if the mutator may hold it: its `xmin` is the mutator's, or its `xmax` is, read both as a transaction and as a group (`levada.may_hold`).
A row that has gone shows nothing. So after such a refusal the node looks again. If the row has gone although the mutator was rolled back, another has deleted it, and the mutator runs again.

**A wrong test.** The expected failure used the number 1, which a lost page had had, and searched that table. That is refused by design, and the test failed with no other writer too. Its replacement uses an id that no lost row had, and fails without the fix.

**Tests.** "a queued mutator that adds to …" and "a queued mutator that updates a page is saved while another runs …" in packages/server/test/restores.test.ts. `TestAQueuedMutatorIsRefusedForEachWayOfHoldingANewRow` has each way of holding a row.

**Cost.** A few looks at `pg_locks`, only for a mutator from before a restore. A lock that another takes within a savepoint, and still has at that very commit, passes for the mutator's.
