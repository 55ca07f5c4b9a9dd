# 586. The stalls were garbage collection, made worse by a wait of our own

**The problem.** On Tallyboard the rebuilt engine had the old median wait and over four times the old p99 ([585](0585-what-the-new-engine-costs.md)). We suspected garbage collection, but our
one test of that had shown nothing.

**How we found out.** We took an execution trace of a loaded node. Every slow second lay inside the mark phase of a collection, which took two to three seconds. During it the collector takes a quarter
of the cores, and each write of a pointer costs more. The node then fell a few tens of milliseconds behind.

Our own code made that much worse. When its tasks are late, a node puts off the next tick, so that more commits share one tick. That wait was up to 250 ms whatever the lateness. A node that was 30 ms
late thus delayed every commit by a quarter of a second, again and again.

**What we changed.** A tick now waits no longer than the tasks before it have waited (`70dac71`). On Tallyboard that alone took the p99 from 1,117 to 220 ms. The same commit has a node respect `GOGC`, which is why the first test had shown nothing.
The rest of the work went into making collections cheaper ([587](0587-frozen-views.md)) and rarer ([589](0589-less-garbage.md)).

**Wrong guesses.** None of these made the full target faster, and none was kept:

- that the kernel's timer slack delayed the node's alarms;
- that three nodes on one machine needed fewer workers each;
- that spinning for the hub's lock took cores from the other nodes;
- that a collection should run on four cores only.

These were single runs, and their reports were lost with the machine that had them.
