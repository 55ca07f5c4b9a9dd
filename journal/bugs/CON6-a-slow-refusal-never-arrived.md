# CON6. A slow mutator that was refused ran for ever

**Found by.** An independent tester of connectors.

**How it showed.** A mutator waited 16 s for another service, and then broke a `CHECK`. After ten runs it was still pending, with its client's later writes.

**Cause.** A refusal takes two runs in one request, and the node stopped waiting after 30 s. A save reaches the node through the ledger, but a rejection only through the answer.

**Fix.** The node waits 30 s from the latest run that Postgres shows, up to five minutes. That covers every reason for a further run. In case a proxy stops waiting first, a write that has hung or keeps failing runs its statements one at a time from the start.

**Tests.** `TestEachRunOfAMutatorGetsTheFullTime`, `TestATimeoutOfAnIdleTransactionIsNotTheWritesFaultWhateverTheBackendSays`.

**Cost.** A request can keep its place at the node for five minutes.
