# FQ1. Damage to only the copy of a SQLite queue stopped the device

**Found by.** An independent tester of the fixes to devices. It was a regression from the fixes of FF4 and FP3.

**How it showed.** With one sector of the copy full of 0xFF, each start failed with "out of memory", and none of 30 queued writes was sent.

**Cause.** SQLite says that, and not "malformed", of a cell with a huge length. So nothing salvaged the file.

**Fix.** A comparison with the copy that fails for either reason leads to a salvage, and a transaction that lacks memory asks for that comparison.
Memory may really be short, so salvage passes over that error only if the other copy gives the record. Otherwise it fails and changes nothing.

**Tests.** packages/client/test/salvage.test.ts, "a cell of the copy has a huge length".

**Cost.** The rows are synced again, also after a real lack of memory during the comparison.

**Not chosen.** To take "out of memory" for "malformed" everywhere. A device that is short of memory could then give up a sound queue.
