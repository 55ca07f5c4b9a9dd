# FH5 and FH6. An equal number passed for a copied one

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** A new card got the next free place, which a card in another list also had. The queued edit of its title was rejected as `missing_id` (FH5).
And a payment that did copy another bill's amount was still taken for the device's, if the mutator saved the bill whole (FH6).

**Cause.** The second fix of N20 took equal values for a copy. Small integers nearly always equal some row's.

**Fix.** That fix is undone, since it rejected ordinary use to end a rare case. N20 is open again as it was.

**Test.** packages/server/test/n20.known.ts, which is expected to fail.

**Cost.** N20.
