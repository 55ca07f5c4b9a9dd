# CI6. A look broke a seal that had just been renewed

**Found by.** Repeating `TestWritesWaitFromTheFirstStepOfARestore` under load. It failed in 1 of 8 runs.

**How it showed.** With polling, a table still counted as replaced after `levada resume`, and writes to it waited.

**Cause,** by reading. A look judged the table by the former seal, and wrote its verdict into the new one. Nothing kept the two apart.

**Fix.** The renewal takes the look's lock.

**Test.** `TestALookThatIsUnderWayDoesNotBreakARenewedSeal`, which plays the look's part by hand. The polled cases of the first test then passed 50 times each.

**Cost.** Polled deliveries wait while the seal is renewed, which ends their epoch anyway.
