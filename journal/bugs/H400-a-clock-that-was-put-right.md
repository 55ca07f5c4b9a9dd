# H400. A clock that had been put right was corrected all the same

[The fix of W150](W150-a-slow-clock-passes-for-a-long-absence.md) caused this, and no release had it.

**How it showed.** A device connected while its clock stood in 1970, as one without a battery does, and the clock was then put right. If its user had a horizon, the writes that its next start queued were refused as `unknown`.
From the year 2000 they were saved, but under a name in 2054, and enough of those push the horizon past every device.

**Found by.** A tester of the fixes.

**Cause.** Both clients added the stored correction to a clock that no longer needed it. From 1970 that gives 2084, which has nine digits in base 36, and cutting it to eight made it a very early name.

**Fix.** The clock either still needs its correction or does not. Of those two times, a client takes the earlier that is not before the last time that it heard from a node. A name's time is padded to eight digits, and stops at the last that has eight.

**Tests.** `TestARunIsNamedByAClockThatHasBeenPutRight`, and packages/client/test/run.test.ts.

**Cost.** Once a slow clock has passed the last time that was heard, it is taken to be right until the next welcome. Its names are then as slow as it is, but never before that time.
A clock that jumps from one wrong time to a later wrong time still gives a name that is too late by that jump.
A fast clock that was put right gives a name that is too early by its old error, once the device has been away for longer than that: see [H501](H501-a-fast-clock-put-right-long-ago.md).
