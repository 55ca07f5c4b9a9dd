# Live batches go beside the stream, not through it

**Problem.** JetStream takes 4 to 9 s to elect a leader, and acknowledges nothing meanwhile. If nodes get a batch only
after its acknowledgement, the death of one log server breaks the promise of one second for every client at once.

**Options.** Both were built, and run with `BenchmarkDelivery` in `internal/follow`: Postgres, a tailer, three log
servers and five followers on loopback, and one writer paced at 1,000 commits a second. It times the last commit of each
tick for 15 s, kills the stream's leader, and goes on for 15 s. Three runs each, the two side by side on a shared machine.

| | p50 | p99 | longest time without a tick after the kill |
|---|---|---|---|
| after the acknowledgement (d5a61e4) | 3.6 to 4.1 ms | 7.6 to 8.6 ms | 6.6 s in each run |
| beside it (8045b5b) | 2.0 to 2.2 ms | 7.1 to 7.6 ms | 8 to 18 ms |

The 6.6 s is so regular because a publish that gets no answer is tried again every 2.2 s. (The benchmark was written just
after both commits; copy the test files back to repeat it.) With 100 followers in one process and 500 commits a second,
on a busy machine, delivery beside the stream gave 4.3 ms at p50, 10 ms at p99, and a stall of 23 ms.

**Choice.** Beside. The acknowledgement protects nothing: the commit is already safe in Postgres, and the slot is confirmed
only behind the stream. A reader that misses a live batch asks the tailer, which keeps 30 s or 32 MiB, and whatever the
stream has not yet taken, up to 128 MiB. So even repairs do not wait for an election.

It had a second gain that we did not foresee. Once nobody waits for the stream, it can be written every 50 ms, with one
message in flight, each naming the sequence that it expects before it. That is a tenth of the Raft rounds, and it keeps
the stream in order whoever writes to it (021).

**One tailer or two.** Not built. A second would need a second slot, which doubles Postgres's decoding and the WAL that
can be held back, and an epoch is tied to one slot. It would hide the tailer's failover, which measured 0.6 s after a kill
and 2 to 3 s after a freeze (022). Readers already take overlapping batches from two tailers, and a test keeps it so.

**What still stalls.** A server that freezes holds up those connected to it until their pings fail: 2.5 s when four could
be missed, 1.2 to 1.6 s now that two may be. One run in six on an overloaded machine still stalled for 4.4 s. That is
what the pings, a question to the tailer and a question to the stream add up to when all three meet the frozen server: the
questions waited a fixed 1 s and 2 s. They now wait 200 ms, or four times the last answer, and double that after a miss.

**A wrong guess.** In the losing runs the median stayed at 360 to 520 ms for the 15 s after the kill, long after the
election. The stream was not at fault. A reader that had fallen back to it took one message for each tick, and ticks are
5 ms apart, as those messages were, so it hardly gained. The winner had the same flaw, hidden by its larger messages.
A reader now fetches until it has a full tick (a358f4b).
