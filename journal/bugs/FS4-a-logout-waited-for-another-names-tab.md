# FS4. A logout waited for a paused tab of another name

**Found by.** An independent tester of the fixes to devices. No release had it.

**How it showed.** `logout()` did not resolve while that tab was in the debugger.

**Cause.** The paused tab's connection blocked the deletion of its database.

**Fix, test and cost.** Those of [FS1](FS1-a-logout-deleted-another-names-write.md).

**What is left.** In Chromium, that tab runs on when it is resumed, and still shows its rows. That is part of TE5.
