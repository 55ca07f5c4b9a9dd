# L4. A node of a copied database stopped the original's sync

**Found by.** The review of b9051ec.

**How it showed.** It was let into the original's log. When the original's tailer next lost the slot, no standby took it.

**Cause.** A copy has the original's identity, and standbys took any tailer's batches for progress.

**Fix.** A standby that finds the slot taken learns Postgres's epoch, and ignores the batches of any other. A tailer that starts on a copied or restored database refuses the log if another tailer goes on publishing there for 10 s.

**Test.** `TestAnotherDatabasesTailerKeepsNobodyFromTheSlot`, `TestANodeOfACopiedDatabaseIsRefusedTheOriginalsLog`.

**Cost.** A tailer's start on a restored database takes a second longer. A copy still has the original's secret, and `levada uninstall --log` on it still deletes the original's stream.

**Later (U63).** A copy that had had an epoch of its own, as staging soon has, was not recognised, and its node joined the original's cluster. Now `levada.meta` remembers that a database began as a copy, and its tailer refuses a log in which
another epoch than its own goes on. The original is never refused, so a stray copy cannot keep it out. The test is `TestACopyThatHasHadAnEpochOfItsOwnIsRefusedTheOriginalsLog`.
