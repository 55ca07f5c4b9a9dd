# W150. A device whose clock is slow has its queued writes refused, without having been away

Closed: [the ledger no longer forgets a run](../0926-never-forget-a-run.md). The rest of this entry is from before that.

**How it showed.** A user has sent queued writes from over 16,384 runs of the app, so Postgres has dropped the oldest of those. One of the user's devices has a clock that shows a time before the latest dropped run.
Each write that waited on that device, however briefly, was then not run, and the app got it as `unknown`, with its contents.

For one person, 16,384 runs take years, so the clock must have been reset. An account that many devices share can get through them in a day.

**Found by.** A tester of the fixes of write rules, by reading. [The fix of D3](D3-a-very-old-backup-repeated-its-writes.md) had noted it as a cost, under C90.

**Cause.** A run's name began with the device's time, and a run whose name is not above the user's horizon may be one that was dropped.

**Fix.** The welcome has the node's time. A client stores that, and how far it was from the device's, and names its runs by the corrected time. That mends fast clocks too, whose names pushed the horizon ahead of everybody else.
If the device's clock has since gone back, the name has the last time that was heard. For a clock that has been put right, see [H400](H400-a-clock-that-was-put-right.md). A run takes a new name for its later writes once its name is over a day from the present, as after its first welcome.
The TypeScript client completes a write's name just before it first stores the write, since an app may write before the stored state has been read.

Postgres judges origins exactly as before, and a stored write never changes its origin. So no clock and no node can make a write run twice.

**Tests.** `TestARunIsNamedByTheNodesTime`, and "a device with a slow clock may queue writes once it has been connected, and its backup repeats none".

**Cost.** One field in the welcome and in both stored states, which older nodes and clients do without. The bundle grew by 0.3 KB, and its limit to 51 KB. A run that lasts takes one row for each day on which it queues writes.

**What is left.**

- A device that has never been connected has only its own clock. For a slow one, [the argument of C90](C90-no-bounded-ledger-lets-a-device-stay-away.md) holds.
- If 16,384 runs were named in the future, by such devices or by older clients, the horizon is ahead of the nodes' time. `TestADeviceWithASlowClockMayQueueWrites` shows that, and is expected to fail.
- An account that gets through 16,384 runs within a day drops runs that are still going on.

**What lost.** Telling each client its user's greatest name would mend the second. But a node does not have that without asking Postgres at each hello, and one device with a clock at its end would leave no greater name.
Renaming each hour would narrow the third, but would use up a shared account's rows 24 times as fast, and so refuse devices that were offline for a night.
