# 1741. Sampling the sequences of computed keys (undone)

Replaced by [2041](2041-resume-skips-ids.md).

**Problem.** A key such as `10000 + nextval('s')` does not show how far its sequence has come, so a restore gave lost keys again ([FV1](bugs/FV1-a-computed-key-is-given-again.md)).

**The attempt** ([patch](runs/sampling-computed-keys.patch)). When a node sees a new row of such a table, it reads the sequence in the background, and then waits about a second. A restore moves the sequence to that sample.
The sample is kept beside the mark, and unlike the mark it can fall. Otherwise a counter that begins anew each day would leap to the busiest day's number, and could outgrow its digits as in [FR2](bugs/FR2-a-sequence-was-moved-to-a-computed-key.md).
So that a restore does not lower it, a sample counts only in the node's own run and ledger, and of the same sequence object.

**Why it is undone.** An independent tester of the fix found two faults, and its protection rested on timing anyway.

- [FX1](bugs/FX1-a-stale-sample.md): a stale sample was given to a column's new sequence, or to one that had been set back before the next row came. The app's inserts then failed.
- [FX3](bugs/FX3-a-new-table-was-not-sampled.md): a table or a default that came after the node had caught up was never sampled.

Both came from knowing the sequences only as they were at the catch-up. The attempt's tests changed no table and no default while a node ran.

None of these was built:

| option | why not |
|---|---|
| Sample before each delivery | Every node would ask Postgres on the way of each such insert, and would show nothing while Postgres is away. |
| Have the tailer put the values into the log | This would close the last second. It changes the log's format and every reader of it. |
| Count the rows since the last sample | That guesses: rollbacks make it too low, and imported keys too high. |
| Move the sequences that no column has | Nothing says which of them make keys. |
