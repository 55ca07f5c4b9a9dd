# W150. A device whose clock is slow has its queued writes refused, without having been away

This bug is open.

**How it shows.** A user has sent queued writes from over 16,384 runs of the app, so Postgres has dropped the oldest of those. One of the user's devices has a clock that shows a time before the latest dropped run.
Each write that waits on that device, however briefly, is then not run, and the app gets it as `unknown`, with its contents. Writes that are sent at once are saved. It lasts until the clock is put right and the app starts again.

For one person, 16,384 runs take years, so the clock must have been reset. An account that many devices share can get through them in a day.

**Found by.** A tester of the fixes of write rules, by reading. [The fix of D3](bug-D3-a-very-old-backup-repeated-its-writes.md) had noted it as a cost, under C90.

**Cause.** A run's name begins with the device's time, and a run whose name is not above the user's horizon may be one that was dropped.

**Why it is not C90.** [That argument](bug-C90-no-bounded-ledger-lets-a-device-stay-away.md) is about a device that has heard nothing from the servers, and so holds for a slow clock on a device that has never connected. One that has connected could have been told enough.

**Why it is open.** No fix was built, and none is possible in the servers alone: to them such a run looks exactly like one from an old backup.
The node would have to tell each client its user's greatest name of a run, and both clients would have to store that and name later runs above it. That changes the protocol and both stored formats.
The Postgres clock would not do in its place, since the names that set the horizon come from other devices' clocks, which may be fast.

**Test.** `TestADeviceWithASlowClockMayQueueWrites`, which is expected to fail.
