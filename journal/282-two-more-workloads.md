# Two more workloads, written to hurt

**Problem.** Others will run workloads that we have not seen. So I wrote two more to throw away, each around what an engine tuned to Tallyboard should do badly.
All runs had 13,333 clients on 3 cores, for 30 s on a busy machine, once each, with 30 states compared with SQL.

- *Huddle* preloads all of an organization's cards and people, with no limit. It has UUID keys, chat behind two levels of rules, documents of up to 7 KB,
  presence updates, and transactions of 200 rows.
- *Plaza* has a leaderboard that every client watches, boxes on a map of moving scooters, searches by `ilike '%…%'`, cursors, a feed of followed authors less
  those who block the reader, and lists in the token.

| | at | deliveries a second | commit p99 | cores | KB a client | misses |
|---|---|---|---|---|---|---|
| Huddle | 60f93c1 | 34,600 | 35 ms | 0.85 | 93 | 0 |
| Plaza | 08d184c | 22,300 | 75 | 1.27 | 55 | 0 |
| Plaza | just before b937bd1 | 26,100 | 71 | 1.25 | | 0 |
| Plaza | b937bd1 | 23,900 | 117 | 1.10 | | 0 |

Plaza's p99 is that of its leaderboard, a hot row about once a second, and moves with the machine's load.

**What Plaza showed** (mended in b937bd1).

- *A scanned row was tested for what its index had already ensured.* A box on the map reads 2,000 rows to find 40, and began each with two tests of the latitude
  that could not fail. A path now lists the tests that are left, which `levada explain` had been working out for itself. With a quicker way to split a row and to compare
  floats, opening fell from 13.7 to 10.3 s of the 30.
- *A crowd billed its members by wasting their time.* One test in 512 was made the slow way, only so that it would be counted ([181](181-crowds.md)). With 20,000 boxes that was, by calculation,
  55,000 needless hits a second. A member is now billed 64 times as much, 32 times less often, and nothing is tested. Ticks fell from 9.9 to 8.3 s.

**Where it ends.** With 80 organizations instead of 600, a client holds about 15,000 rows, and there are 235,000 deliveries a second. The node took 2.5 cores and 276 KB a client,
and the lab, on the six that were left, fell seconds behind: the p99 was 2.4 s, 30 updates had not arrived when their clients were replaced, and the checker blamed Levada for 36 late drops
that had been lying in the lab's own sockets. So that run measures nothing, but its profile shows the next limit. A group counts each row that it holds,
though a thousand groups hold the same view. Those counts took a sixth of the node, and records of all those keys a tenth. Counting by view, with rows only where views overlap, would avoid both. It is not built.
