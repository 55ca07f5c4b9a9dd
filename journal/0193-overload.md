# Overload: keep those who are here

Replaced by [1051](1051-one-controller-for-arrivals.md).

**Problem.** There was no clean run of three times a real load. Quaydesk on one core bears 3,000 clients with 1,200 commits a second.

**Openings starved** (ea912aa). "Clients get as long as the ticks took" was true only while they had something ready. A loop that
is behind always has a tick waiting, so it joined the 64 views that were open, and took the next tick of 2 s. A group that was held
for a view waited behind every new query. Now a loop that is behind waits for its workers, held groups go first, and a query that is
closed before it was answered is dropped. The price is that ticks get as little as half the time, so the node falls behind faster.

**A node also understated how far behind it was,** by the 16 ticks in its queue.

**A collapse.** With 8,000 clients and 3,300 commits a second, on a core that it shared, the node lost every client after half a
minute. When the load stopped it had a whole core, and still lost them again every 25 s or so: 31,305 dropped sockets, and 3,850 clients
without a node two minutes later. It also kept missing the log's pings, so the whole process was stalling for seconds. My reading is that
of [113](0113-a-starved-node-fell-silent.md): Go shares a core equally among the goroutines that can run, and thousands of arrivals
could. Each was welcomed, asked for its keys and decoded, only to wait for a turn that an overloaded node never gave.

Now (911c5ce) such a node refuses an arrival before it reads the hello, keys are decoded one at a time, and whatever starts goroutines
yields after a batch. The same run then lost two sockets, but it also had its core to itself, so that proves little. I therefore froze the node
for 8 s in the middle of an overload. All 7,197 clients left, the run queue stayed under 300 when sampled, and all were back about 20 s after the load
stopped, none having been dropped twice. [The document](../spec/node.md#overload) has the later runs.

That collapse also reported 32 rows "not as Postgres has it". The lab gave that name to a row that had merely not arrived, and did not
log these, so I cannot prove that they were all of that kind. The checker, with SQL, found no wrong row. The two are now counted apart.

**Not built.**

- *Shedding connected clients until the rest are current.* With nowhere to go they would be offline instead of late, and come back
  as a storm. Refusing arrivals sheds as clients leave by themselves.
- *Skipping ahead and opening every view afresh.* It would cap the 80 s of catching up, but is the classic way to turn overload into more.
