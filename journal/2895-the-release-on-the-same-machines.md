# 2895. The release on the same machines

**The question for separate machines.** The target's steady figures in [2681](2681-the-target-with-placement-and-spares.md) were half as good as the release's in [1292](1292-the-target-once-more.md), but on other VMs.
Did we lose that, or the hardware? And do placement and spare sockets win overall, although they need five nodes on each machine in place of three?
One machine cannot say: its sockets cross no link, and its Postgres has cores to spare. So we run both builds in turn on one cluster of the target's size.
