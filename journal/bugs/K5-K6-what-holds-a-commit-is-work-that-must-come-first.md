# K5, K6. A new rule or a large change delays later commits

**Found by.** It was a known issue, which the review of b9051ec listed.

Both are open. In neither does a client wait for anything that the order of versions would let it skip, so only less work or more cores would shorten them.

**K5.** A rule applies from its own version on, and a replica is at one version. So a client that reads the table can be sent no later commit until its views have been read under the new rule. Going on under the old one meanwhile would send rows that the new one hides.
That takes half a millisecond for one client of `TestAChangeOfRulesPausesNoClientForASecond`. The last of its 5,000 waits 2.6 s, because one core reads 100,000 views. Each goes on as soon as its own are ready, and clients that do not read the table are not held.

**K6.** Postgres streams transactions in the order of their commits, so a later commit comes only after all of a large one. For a million narrow rows, the later commit took 8.3 to 9.1 s on five cores of a busy machine.
Postgres alone took 2.8 s there to decode them for a slot that did nothing else, which is already over the bound of a second. The engine's workers took 0.2 ms. The rest is in the tailer, the log and the copy.
Streaming a transaction before it commits would move much of that earlier, but needs a log and a copy that can hold several unfinished transactions.

**A search for a needless wait.** We ran both tests again: K5 took 2.9 simulated seconds, and K6 8.7 s on three busy cores. The arguments above still hold, and streaming has since been built and [taken out](../1300-reading-only-committed-transactions.md). We changed nothing.

**A needless wait after all.** "Clients that do not read the table are not held" had never been measured beside a commit that many share. One waited 1.8 s. Such a commit's patches take their turns close together, since each is cheap.
The 5,000 readers got such a turn too, found that they had to move, and spent it on compiling. They now queue again for that, and the bystander waits 3 ms (`TestAChangeOfARuleHoldsUpNoClientThatDoesNotReadItsTable`).

**What is left of K5.** The last reader waits 2.9 simulated seconds, as before. The same work takes a real core 1.6 s: 100,000 views at 16 µs, most of it for reading their rows. It could be spared only by reading them before the rule applies, which would let a revoked right last longer.

**K6, measured again** on four cores that Postgres shared, in three rounds. The later commit took 4.0, 4.0 and 4.6 s. Postgres alone, with those cores to itself, took 3.1, 2.1 and 2.8 s to decode the same million rows. So most of the wait comes before Levada has the commit, and no change to a node could bring it under a second.
