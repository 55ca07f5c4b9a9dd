# One observer, and every client sampled

The target has 200,000 clients in 14 processes on several machines, 370,000 deliveries a second, and a hot row whose
*last* client counts. A sample needs two facts from two places: when a patch was applied, and when its commits were made.

We weighed three ways to bring them together, and built only the last.

- Write samples to files and join them afterwards. Ten minutes are 220 million deliveries, so only a few clients could be
  sampled, and the hot row would need a path of its own.
- Give each load process a slot. Each costs Postgres about 0.1 core, on the machine that is nearest its limit.
- Read one slot, and send the commits to the load processes as hashes of keys and rows, some 20 bytes for each row.
  Each joins its own patches, a little later, on a goroutine of its own, and keeps a histogram for each second.

So every client is sampled, and what goes back is histograms. The same connection carries the plan and the workload's
files, so a load process needs one flag, and it carries the clock: each part follows the observer by the shortest of its
last 30 round trips, and the observer follows Postgres, which stamps the commits. On one machine the stated error is about
0.1 ms. `run` starts these same parts as processes, so the path for many machines is the one that is tested every day.

Histograms are kept by second, not by phase, so that failure windows can be drawn afterwards from what the clients saw.

**What an odd workload found.** Both examples passed at the first try, which proved little: we had written the runner
while looking at one of them. A third, in the tests, has quoted names, a numeric key, partitions, a generated column, an
`interval` and a table with no rule. It stopped the run at once, since the configuration asked the nodes to sync columns
that they cannot; the lab now leaves those out, and refuses a query that names one. It then drew 76 false violations from
the checker, which took the key 14.5 of a pending write for another row than 14.50.

**A mistake in counting CPU.** To include Postgres's ended backends, we added to every process the time of its ended
children. The observer is the parent of the nodes, so killing one charged its whole life to the lab: 11.9 cores in one
second. Only a Postgres is counted that way now.

**And one in counting memory.** Memory for each client was first the growth of the nodes' resident anonymous memory from
before the first client. Then a run with 1,000 clients reported 0 KB each: the idle node had 336 MB, mostly garbage of its
first copy, and the loaded one 225 MB. The baseline is now the live heap after a forced collection, so all garbage counts
against the clients. Figures from before this change, those of the tag `baseline` among them, are too low.
