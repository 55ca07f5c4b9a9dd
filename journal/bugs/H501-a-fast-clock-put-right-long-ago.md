# H501. A fast clock that has been put right can name a run too early

Closed: [the ledger no longer forgets a run](../0926-never-forget-a-run.md). The rest of this entry is from before that.

[The fix of W150](W150-a-slow-clock-passes-for-a-long-absence.md) caused this, and [that of H400](H400-a-clock-that-was-put-right.md) left it. The last release saved these writes.

**How it shows.** A device's clock is fast at its last connection, and is then put right. The device stays away for longer than the clock was fast by, and queues a write before it connects. The run's name is too early by the old error.
If 16,384 of the user's runs fell within that span, the write is not run, and the app gets it as `unknown`. A clock that stays slow has the same result, as it had in the last release.

**Found by.** A tester of the fixes, in the Go client. The TypeScript client has the same rule.

**Cause.** Both the clock's time and the corrected time are then after the last time that was heard, and the client takes the earlier. A clock that is still fast, after a shorter absence, looks exactly the same to it.

**Why it is open.** No fix was built. Taking the later time, or undoing W150's fix, would let a clock that stays fast name runs in the future. Enough of those push the horizon ahead of all the user's devices, also those whose clocks were always right.
An early name harms only the device's own writes, and only those that it makes before it next connects.

**Test.** `TestAFastClockThatWasPutRightLongAgoNamesNoRunTooEarly` shows the early name, and is expected to fail.
