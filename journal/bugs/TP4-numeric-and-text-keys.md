# TP4. A numeric or text key from a sequence was not guarded

**Found by.** An independent tester of restores.

**How it showed.** After a restore, a new row got a lost row's key, such as `T-6`, and a queued edit overwrote it.

**Cause.** Only integer columns counted as ids.

**Fix.** A numeric is an id too, and so is each number in a text. A text's last digits move its sequence on, unless they are far ahead of it, as a year's are.

**Tests.** `TestABackupKnowsItsIDsWhateverHappensToItsRows`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).
