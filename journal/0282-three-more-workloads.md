# Three more workloads, written to hurt

**Problem.** Others will run workloads that we have not seen. So I wrote three more to throw away, each around what an engine tuned to Tallyboard should do badly.
The first two ran with 13,333 clients on 3 cores, for 30 s on a busy machine, once each, with 30 states compared with SQL.

- *Huddle* preloads all of an organization's cards and people, with no limit. It has UUID keys, chat behind two levels of rules, documents of up to 7 KB,
  presence updates, and transactions of 200 rows.
- *Plaza* has a leaderboard that every client watches, boxes on a map of moving scooters, searches by `ilike '%…%'`, cursors, a feed of followed authors less
  those who block the reader, and lists in the token.
- *Odd* is small, and is for what is legal but unusual: reserved and quoted names, two dozen types, partitions, a tree five levels deep, keys that change, savepoints, `TRUNCATE`,
  and six kinds of index.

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
- *A crowd billed its members by wasting their time.* One test in 512 was made the slow way, only so that it would be counted ([181](0181-crowds.md)). With 20,000 boxes that was, by calculation,
  55,000 needless hits a second. A member is now billed 64 times as much, 32 times less often, and nothing is tested. Ticks fell from 9.9 to 8.3 s.

**What Odd showed.** No wrong answer, but its 2,000 clients never finished connecting: after ten minutes there were 503, on a node that used a third of a core.

- *We ignored hash indexes.* "My orders" was instant in Postgres, and read all 120,000 rows here. They are now rebuilt like b-trees (8ba91f7).
- *The defence against costly queries took the whole app for an attack.* A user who has read 100,000 rows is in debt, and all debtors share a fifth of a core
  ([191](0191-far-more-than-its-peers.md)). Rows held and work in ticks were already measured against a user's peers, but reads were not. So one unindexed query in every client made
  every user a debtor. Now a user may read 16 times the mean (19dcf4b). With that alone, 600 clients loaded in 42 s, on a machine with a load of 130. The price is that if over 6% of the users attack,
  they have the workers for costly queries, and not a fifth of a core.

With both, all 2,000 load in 4 s, and the p99 is 42 ms. A query on a generated column is still refused, since Postgres before 18 does not replicate those.

**Where it ends.** In Huddle with 80 organizations instead of 600, a client holds about 15,000 rows, and there are 235,000 deliveries a second. The node took 2.5 cores and 276 KB a client,
and the lab, on the six that were left, fell seconds behind: the p99 was 2.4 s, 30 updates had not arrived when their clients were replaced, and the checker blamed Levada for 36 late drops
that had been lying in the lab's own sockets. So that run measures nothing, but its profile shows the next limit. A group counts each row that it holds,
though a thousand groups hold the same view. Those counts took a sixth of the node, and records of all those keys a tenth. Counting by view, with rows only where views overlap, would avoid both. It is not built.
