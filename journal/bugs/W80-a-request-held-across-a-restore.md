# W80. A mutator's request that was held across a restore could still be applied

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** It was noted with [P2](P2-write-applied-twice-after-ledger-behind.md). A backend holds a request, while another attempt settles the write and Postgres is restored to before that. The old request then claims the id in
the new history, even if its client was told that the write is rejected.

**Cause.** The node checked the run of Postgres on its own connections, and a mutator runs on the backend's.

**Fix.** The ticket names the run that the node follows, and `levada.claim` returns false in any other. The node records a mutator's rejection only in that run, and otherwise sends the write again.

**Test.** `TestAMutatorThatWasHeldAcrossARestartClaimsNothing`.

**Cost.** The ticket's form has changed. An older `levada.claim` fails on it, so while an older node's functions are installed, a newer node's mutators wait.

**The attack on the fix.** The test also passed without the check in `levada.claim`, since the node sends the write again either way. It now also claims with the held ticket.
