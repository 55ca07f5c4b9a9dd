# RE4. A tailer with a hanging disk kept the slot

**Found by.** An independent tester of the core.

**How it showed.** The holder's disk was frozen, and the app committed 100,000 rows. The slot was not confirmed again, and a restart of the second tailer's node stopped all sync.

**Cause.** The reader hung in its spool, while other goroutines went on telling Postgres and the log that the tailer was alive.

**Fix** (internal/pg/upstream/spool.go). In a cluster, a call on the spool's file that takes 10 s ends the stream, so another process can take the slot. A lone node waits.

**Tests.** `TestSpoolGivesUpOnADiskThatHangs`, `TestATailWhoseDiskHangsLetsAnotherHaveTheSlot` and `TestATailerGivesUpOnItsDiskOnlyIfAnotherCanTakeTheSlot`. In the tester's case another node took the slot, and clients stayed current through the restart.

**Cost.** A goroutine for each 256 KiB of a large transaction. The hung node may win the slot again, which costs another 10 s.

**Turned down.** Evicting a holder that does not advance. One that decodes a huge commit looks the same, and its successor would begin that commit again.
