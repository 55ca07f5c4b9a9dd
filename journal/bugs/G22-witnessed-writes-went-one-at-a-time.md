# G22. Writes that needed a witness went one at a time across the cluster

This ended when the fix of [W100](W100-a-trigger-lifted-the-ban.md), which caused it, was undone. The witness that is described below no longer exists, nor do the tests that needed it.

**How it showed.** Under the rule "a post may be edited while it has no reply", 24 users saved about 400 edits in 6 s with Postgres 3 ms away, where they had saved 6,300 before the fix of [W100](W100-a-trigger-lifted-the-ban.md).
A node that was paused at the wrong moment would have held up such writes on all nodes for 5 s.

**Found by.** A tester of the fixes of W100 to W102, D3 and D6.

**Cause.** Writes that may take away each other's rights commit in turns, under one advisory lock. A witnessed write took its turn first, and held it while it waited for its node and for the witness.

**Fix** (internal/write/ending.go). The write takes its turn after the witness, in the same round trip as its last look and its commit. It changes nothing after the witness has looked, so that last look sees any later ban.

That holds only if a ban is a row of one table. If the `not exists` has a subquery of its own, as for a ban that has no pardon, the write's own changes can hide a later ban, and a firm write's last look does not judge an inner `not exists` at all.
We tried taking the turn late there too, and two users who banned each other were both saved. So such a write still takes its turn first, which is [G60](G60-a-joined-ban-holds-the-turn.md).
A write whose last look was left to the commit had always taken its turn late, and had that very hole. It now follows the same rule.

**Tests.** `TestAWriteThatWaitsForItsWitnessHoldsUpNoOther`, and `TestOfTwoWhoBanEachOtherBehindTheWitnessOneIsStopped`.

**Cost.** The same 24 users now save 2,100 edits, and a write to another table takes 27 ms in place of 100. That is still a third of the rate before W100: each edit runs twice, and a node's witnesses share one connection.
