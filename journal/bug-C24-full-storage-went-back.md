# C24. After storage had filled up, a reload showed an earlier version

**How it showed.** A write was reported saved after the disk had filled up. A reload without a network showed the row as it was before.

**Cause.** The stored rows were kept after a `QuotaExceededError`, while the tab went on in memory.

**Fix.** The tab deletes the stored rows before it shows the first later change. Until then they stay, so a device that is full and offline still has
them.

**Test.** packages/client/test/full.test.ts.

**Cost.** A reload without a network then shows no rows.

**What lost, and what remains.** A power cut can still take back patches that concern no write, since their transactions do not wait for the disk.
