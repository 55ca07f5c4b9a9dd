# 2542. Views are only at commits, and a large one is not kept

**The problem.** A transaction of over 16 MiB reaches the engine in many ticks, while Postgres is still sending it. That had two costs, which we found by reading and then counted in tests.

- **A new view was hydrated at the latest tick,** inside the transaction, where no client may see it. So every open and every arrival waited for the commit's end. That is seconds for a million rows, and may be minutes while a standby is away.
  It also needed three guards: a view could outgrow its budget by rows that were gone at the commit, and a gate could end a session or close a room by a fact that was never committed (RC1).
- **One hit pinned its tick and all later ones,** each with its snapshot and the old and new rows of every change. The bound on those was a sixteenth of the machine's memory, or a million changes. Beyond it, views started over inside the transaction, again and again.

**The design.**

1. A view is hydrated at the latest *whole* tick, which is always kept. It then looks through the later ticks, as one does whose hydration was slow. No view has a result from inside a transaction, so the three guards are gone.
2. Once a commit's ticks have 32 MiB of changes, each further one is still matched on all cores, but only to learn which views it concerns. Its rows are then dropped. Those views are hydrated again at the commit, and all others do nothing.
   No tick inside a commit keeps its snapshot once it is matched. We first kept those of the first ticks, and the tick that crossed the bound. A commit that grew one row to 248 MiB then took 2,630 MiB, which is over the ten times that a test allows.
3. Whether to match a table at all, or to hydrate all its views, was judged for each tick alone. A table that has been given up now stays so for the commit. And when matching falls four ticks behind, its cost for the whole commit counts.

| option | why not |
|---|---|
| Keep the ticks out of the engine until the commit ends | Matching a million rows takes seconds of a core. Done as they come, it is over when the last has come. |
| Hydrate every view of the table after any commit of several ticks | One tenant's 40,000 rows would cost 100,000 hydrations, and every other tenant would wait for its own. |
| Keep the changes on disk | A view with hits in a dropped tick nearly always has more than it is worth repairing. |

**What it costs.** A view that a single row of such a commit reaches is hydrated, where it was repaired. So is a view of the changed table that is opened meanwhile. The snapshot from before the commit stays until its end, with any files that a merge has replaced.

**Tests.** In `TestACommitOfManyTicksKeepsFewOfThem`, a commit of 640,000 rows leaves 501 of 502 views unhydrated. `TestNoCutIsInsideATransaction` and `TestAStateInsideATransactionEndsNoSession` had asserted that a newcomer waits. They now assert its rows, as of the commit before.
