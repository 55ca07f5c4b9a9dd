# Standing by for the slot

**Problem.** Every node may stand by for the tailer's job, and must take over within 5 s. Asking Postgres for the slot
costs a connection. A hundred standbys that ask four times a second would be its heaviest client.

**Choice.** A standby listens to the live batches, and asks only after 500 ms without one, which is two heartbeats. In
peace it costs Postgres nothing. What it hears also tells the next run which commits were already delivered, so a
Postgres that has lost some is noticed.

Holding the slot is not the same as doing the job. A tailer that cannot reach the log would hold it for ever, so it lets
go after 2 s. The opposite case is a process whose log stays silent while another holds the slot: it was given the wrong
log. With an embedded log it exits after 10 s and says so. With a shared one it only warns, since the holder may be
waiting for an open transaction before it can start an epoch.

The longest time without a tick, in the tests of `internal/follow`, on a shared machine and a nearly idle database:

| the holder is | |
|---|---|
| killed | 0.62 to 0.65 s |
| frozen (`wal_sender_timeout` was then 3 s) | 3.0 to 3.5 s |
| cut off from the log | 2.2 to 2.4 s |

On Tallyboard at scale 1 with 3,000 commits a second, once each: 0.59 s after a kill and 4.0 s after a freeze. The frozen
tailer was woken 8 s later, found its connection reset, and stood by. A new holder must decode the WAL again from the
slot's restart position, so a long open transaction in Postgres will lengthen all of these; that was not measured.

**A failure.** With the machine far overloaded, the freeze test once saw 5.0004 s against its bound of 5. The round number
gave it away: a reader that hears nothing for 1.5 s asks the tailer, and waits 1 s for a frozen one, twice. The new
tailer's batches sat in its queue meanwhile, which may be the fourth second above as well. A live batch now ends such a
question at once, and a test counts that.

That was not all: on two starved cores, beside a million-row transaction whose WAL the new holder had to read, one run in
eight took 5.2 s. Three seconds of the five were ours to shorten. `wal_sender_timeout` is now 2 s (eight missed status
messages; a mistaken failover costs under a second), a standby that finds the slot held by a silent tailer asks every
150 ms for 3 s, and taking over needs one connection less. In eight more runs under the same strain, a freeze cost
2.1 to 3.1 s and a kill 0.6 to 0.9 s.

**What it costs.** At that load the holder took 0.30 to 0.40 cores, a standby 0.03, and the three log servers 0.19 together;
the stream grew by 260 kB a second, so its 2 GiB last over two hours. Half of the holder's profile was waking and parking
threads, because each commit woke the publisher only to be added to a batch that a timer would send. Now the publisher
sends, sleeps for 5 ms, and takes whatever has gathered: 0.23 to 0.27 cores, the same latency, and no lock or timer.
Most of the rest is a read of the socket for each message. Pausing that too would cost latency, so it stays.
