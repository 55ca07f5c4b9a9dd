# K7. A hot row reached the last of 150,000 clients late (open)

**How it shows.** A change of a row that 150,000 clients watch is promised to reach all of them within 1 s. In [ten minutes on five busy machines](../0947-the-target-on-the-second-engine.md#steady-load), at `1d4d339`, the longest try took 3.4 s and the median one just over 1 s.
No answer was wrong, and no change was lost.

**Found by.** The lab's run of the full target.

**Cause.** Such a row is 30,000 frames for each machine, and each frame takes [about 13 µs in the kernel](../0945-runs-of-the-first-engine.md) on a quiet one. Those machines were already busy for 71% of the time, so the burst took a second and made a queue.
[Earlier runs](../0750-earlier-runs-of-the-target.md) kept the bound on quiet hosts, and missed it on busy ones or with one slow machine.

**What has been done.** Nodes [pace their frames](../0210-a-pace-that-listens-for-the-queue.md), [hold other changes meanwhile](../0211-holding-changes-and-three-lanes.md), and [send fewer clients to a slow machine](../0341-steering-arrivals.md). The miss was measured with all of that.

**Since then.** Other changes could pass a burst for 600 ms without limit, so on a busy link most of it left only after that. A burst now has [half of the link](../1013-heartbeats-and-bursts.md#a-bursts-share-of-the-link).
On a simulated link it then takes under 600 ms at any load, against a floor of 333.

**Why it is open.** Only a run at full size on separate machines shows the miss, or could show that it is gone, and none has been made since `1d4d339`.

**Test.** `lab/known/k7.sh` runs 5,000 clients for a core on one machine. It has never shown the bug: the row reached 15,002 clients of four cores in 221 ms. So its passing does not close the bug.

**A search for a needless wait.** We read the [later run of the target](../1292-the-target-once-more.md), where the row once took 10.9 s. Its engines counted one long wait in all, so the time went outside them, most likely on the link. We cannot show a wrong decision on one machine, and changed nothing.
