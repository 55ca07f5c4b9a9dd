# T32. Mutators of over 3 s that always overlap block an upgrade

This bug is open.

**How it shows.** While some mutator always has over 3 s left to run, the first node of an upgrade never comes up. The operator must stop the backend for a moment, although a rolling upgrade should need no downtime.

**Found by.** The developer who fixed [O23](bug-O23-an-upgrade-starved.md), of which this is the rest.

**Cause.** An upgrade needs the ledger to itself, and every mutator holds it. It queues for that lock only if the holders end within 3 s, since all later writes wait behind it.

**Why it is open.** No further fix was built. More patience makes every write wait for as long as the slowest mutator, which may take 20 s. A real fix would lock the ledger only in an upgrade that changes it, or tell a mutator from a dump.

**Test.** `TestAnUpgradeGetsPastWritesOfFiveSecondsThatOverlap`, which is expected to fail.
