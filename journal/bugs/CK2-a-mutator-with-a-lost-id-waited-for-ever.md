# CK2. A mutator that used a lost row's id waited for ever

**Found by.** The black-box check, in its run of restores and failovers (seed 1470105).

**How it showed.** After a restore, two devices saved nothing more. Each had a mutator at the head of its queue that named a lost note, and the backend answered 503 to every attempt.

**Cause.** Two fixes met. One [rejects such a mutator](../1320-a-write-carries-its-basis.md) by an error in the ledger's trigger. The other [has the backend wait out](../1310-only-the-app-rejects-a-mutator.md) every error of Levada's own functions. No release had both.

**Fix.** `@levada/server` passes that one constraint on as a rejection, so the write ends as `missing_id`.

**Tests.** "a queued mutator that would change a new row by a lost one's id is rejected, and the next is saved" in packages/server/test/restores.test.ts.

**Cost.** None.
