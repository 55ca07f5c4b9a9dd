# A storm is short of cores

**Problem.** A machine's death cost 24 to 45 s, and 74 s with new clients arriving. With the pace of
[210](0210-a-pace-that-listens-for-the-queue.md) the survivors lost no packet, and the first try took 20.7 s. But the other
clients' p99 was 1.6 s. Each row is one run at the full target with default flags, on VMs whose speed varies by half.

| survivors, with 1,000 new clients a second | until the last is current | resent | the others' p99 |
|---|---|---|---|
| the new pace alone | 20.7 s | 7.1% | 1,614 ms |
| no further loop without a core; arrivals give way to bursts | 18.0 s | 6.8% | 1,722 ms |
| … and to a node that is 300 ms behind (`c85a690`) | 15.4 s | 6.7% | 512 ms |

**Loops.** In the first run, ten of the twelve surviving nodes started a second loop, for good. Their machines were 95% busy, so
a loop that waited for a core looked as if it were working. A node now asks the scheduler how long its threads have
waited. That made `--loops` needless, and `--least-tick` went with it. A benchmark then showed a saturated node that never got its
second loop, and we suspected this test. Reading the code showed an older bug, which explains it without: a round
counted for 250 ms at most, so a loop with long ticks looked half idle (`6c2be8f`).

**Giving way.** We guessed that the senders were starved, and had arrivals wait while a burst is sent. That changed
nothing. A trace of every 100 ms showed why: the outbox was short, and the slowest machine's loops fell 2 s behind in the storm's first
seconds. Arrivals now wait for that too, for half a second each at most, and only when they are a crowd.

**A spare** must load in seconds what takes the others a minute, and is bound by its cores alone.

| a spare, no new clients | until the last is current | resent |
|---|---|---|
| as in the last row above | 51.6 s | 13.7% |
| a longer line, a hold of 200 ms during a storm, quicker key sets (`6733d3d`), and others' work on the copy | 32.2 s | 11.4% |
| the same, loading 96 clients at once instead of 32; the hosts were busier | 36.0 s | 12.2% |

In the first, a client cost about 4 ms. Opening its views was 30% of the profile, joining them 13%, the collector 13%, reading the hello 6%,
and its keys 11%. No part is large. A faster JSON library halved the hello's share in a trial, which is not worth a dependency.
A third of the clients were refused because the line was full, and the last of those came back after it had emptied.
The line now holds 16,384, for 45 s. What is resent is what changed during the wait, so only speed lowers it.

**New clients paid for the death too.** One in five tried the dead machine first and waited out 3 s, so the first load's p99
was 3.2 s for as long as it stayed dead. A shorter timeout would punish slow networks. Instead, a first dial that is not through
after 500 ms asks the next node whether it is ready, and goes there if the answer comes sooner (`244579c`).

**Leaving is a storm as well.** At the end of one run, 190,000 clients hung up at once, and 13,500 of the rest lost their
nodes. Nobody acknowledges a farewell to a client that has gone, so the probes took the link for backed up, and farewells went
before beats. That is our reading of the code; the run had no trace of the probes. An ended connection now counts as acknowledged,
and farewells yield (`c50ac8e`).

**In a rolling restart** one slow machine fell 1.1 s behind, and was sent more clients all the same, as it had no more than the others.
A node that is behind or short of its link now asks for none for 10 s (`c50ac8e`).
