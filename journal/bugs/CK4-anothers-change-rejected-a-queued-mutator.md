# CK4. After a restore, another's change of a row rejected a queued mutator

**Found by.** The black-box check, in its run of restores in a row (seed 1470109).

**How it showed.** A mutator that changes only its device's own row was rejected as `missing_id`. Another device changed a new note while it ran, and the mutator had random numbers among its arguments.

**Cause.** [Each such number is a suspect](../1320-a-write-carries-its-basis.md). The commit failed if a suspect's row had another place or another `xmax` than at the start, whoever had changed or locked it.

**Fix, in part.** That no longer counts if the mutator's locks and Postgres's counts of rows show that it has only read the row's table, or only inserted there. The locks alone were not enough: at seed 1470131 a mutator that inserts a note was rejected, likely for this cause.

**Still open.** A mutator that updates, deletes, locks or refers to another row of the same table is still rejected. SQL does not show whether an `xmax` is a transaction or a group of them, so it cannot tell whose the lock is. To run the mutator again in doubt would never end for one that does use the row. Neither was built.

**Tests.** "a queued mutator that adds to … is saved while another changes a new page" in packages/server/test/restores.test.ts. packages/server/test/ck4.known.ts shows the rest.

**Cost.** One look at `pg_locks`, only for a mutator from before a restore.
