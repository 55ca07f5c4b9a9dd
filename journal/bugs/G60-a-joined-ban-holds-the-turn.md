# G60. A write under a ban that joins tables holds the turn while it waits for its witness

This ended when the fix of [W100](W100-a-trigger-lifted-the-ban.md), which caused it, was undone. The witness that is described below no longer exists, nor do the tests that needed it. It was what remained of [G22](G22-witnessed-writes-went-one-at-a-time.md).

**How it shows.** A rule has a subquery under a `not exists`, and a write's operation changes one of those tables. On a busy database such writes run one at a time across all nodes, for two round trips each.
If their node is paused then, every write that could take away another's right waits for up to 5 s.

**Found by.** The developer who fixed G22.

**Cause.** Only the witness can judge such a ban, so no other write that may revoke may commit between the witness's look and this write's commit.

**Test.** `TestAWriteUnderAJoinedBanThatWaitsForItsWitnessHoldsUpNoOther`.

**What failed.** With the turn taken after the witness, `TestOfTwoWhoBanEachOtherBehindTheWitnessOneIsStopped` saves both bans. A turn for each table, in place of one for all, would spare other tables' writes, and was not tried.
