# UPG1. A mutator was rejected for what it found under a name that had passed on

**Found by.** An independent tester of releases.

**How it showed.** While `levada status` asked about `job.state`, a queued mutator read the new column, and threw. The operator renamed the columns back, but the write stayed rejected.

**Cause.** Postgres made a mutator wait only at its commit, by the tables that it had locked. One that failed earlier never came there.

**Fix.** The transaction that records a backend's rejection first asks whether any question is open. It is the node's, so it covers every backend.

**Tests.** `renamed.test.ts`: "a mutator is not rejected for what it finds under a name that has passed on".

**Cost.** While a question is open, a mutator that fails for another reason waits too, and so do its device's later writes. A failed transaction has no locks that would tell the two apart.
