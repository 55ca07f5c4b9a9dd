# C24. After storage had filled up, a reload showed an earlier version

**Found by.** The review of b9051ec.

**How it showed.** A write was reported saved after the disk had filled up. A reload without a network showed the row as it was before.

**Cause.** The stored rows were kept after a `QuotaExceededError`, while the tab went on in memory.

**Fix.** The tab deletes the stored rows before it shows the first later change. Until then they stay, so a device that is full and offline still has
them.

**Test.** packages/client/test/full.test.ts.

**Cost.** A reload without a network then shows no rows.

**Found later.** A power cut took back patches that concerned no write, since their transactions did not wait for the disk. Now each one that changes a row
does; see packages/client/test/handover.test.ts. In Chromium on a fast disk, the median time from a frame to its listener rose from 1.8 to 3.9 ms. Patches that
come meanwhile share the next transaction, so a slow disk delays them by at most two flushes.
