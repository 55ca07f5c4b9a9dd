# TC6. A mutator's parallel transactions ignored each other's locks

**Found by.** An independent tester of clients and connectors.

**How it showed.** Three transactions under `Promise.all` each locked a row, read it and updated it. Two of the updates were lost.

**Cause.** They share one connection, which never waits for its own locks.

**Fix.** Once a transaction has asked for a lock, the others wait for its end before they lock, update or delete (`Precedence` in packages/server/src/locks.ts).

**Tests.** packages/server/test/locks.test.ts.

**Cost.** A transaction that locks, and then awaits another such transaction, is rejected after half of the mutator's time, even if their rows differ.
