# SPB1. The link's pace stayed low after a bad spell

**Found by.** An independent tester of [the link's new pace](../3521-the-links-pace-on-trial.md), before its release.

**How it showed.** The path to 8,000 clients, all 150 ms away, stalled on and off for 15 s. A hot row still took 1,294 ms 23 s later, where the build before took 257.

**Cause.** Steps up shrink with the round trip, to 0.16% at that distance, and steps down stay at 5%.

**Fix.** Steps up are whole again below three quarters of the best rate lately, or of the first rate. That hot row now takes 414 ms, as against 356 before the spell.

**Test.** `TestTheRateIsBackSoonAfterABadSpellThoughClientsAreFar`.

**Cost.** With far clients, the last quarter still comes back slowly. A link that has become slower for good is overrun by its bursts until the best rate has faded, which takes two minutes for a half.

**What failed.** Our simulations had only links whose speed stayed the same.
