# L4. A node of a copied database stopped the original's sync

**How it showed.** It was let into the original's log. When the original's tailer next lost the slot, no standby took it.

**Cause.** A copy has the original's identity, and standbys took any tailer's batches for progress.

**Fix.** A standby that finds the slot taken learns Postgres's epoch, and ignores the batches of any other. A tailer that starts on a copied or restored database refuses the log if another tailer goes on publishing there for 10 s.

**Test.** `TestAnotherDatabasesTailerKeepsNobodyFromTheSlot`, `TestANodeOfACopiedDatabaseIsRefusedTheOriginalsLog`.

**Cost.** A tailer's first start on a restored database takes a second longer. A copy that has had an epoch of its own is not recognised. It still has the original's secret, and `levada uninstall --log` on it still deletes the original's stream.
