# MUT18. A silent link to Postgres had a good mutator given up

**Found by.** An independent tester of writes.

**How it showed.** The backend's connections went silent at their first long message, for 80 s. After 60 s a mutator of 0.2 s was rejected as too slow.

**Cause.** The backend counted all the time in which its driver waited as Postgres's, and the node let that word outweigh its own sight of an idle transaction. The node also took a session that waited for the rest of a message for one at work.

**Fix.** The node goes by what it sees, and believes the backend only if it sees nothing. The backend asks Postgres, on another connection, five times in the second half of the mutator's time.

**Tests.** `TestATimeoutOfAnIdleTransactionIsNotTheWritesFaultWhateverTheBackendSays`, packages/server/test/atomicity.test.ts.

**Cost.** A backend with a slow mutator opens one more connection. If it cannot, and the node cannot see its sessions, that mutator is not given up.
