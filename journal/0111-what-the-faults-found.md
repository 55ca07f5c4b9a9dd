# What the faults found

No fault gave a wrong answer or lost a write. Three things cost far more than time should.

**A log whose disk had been full never stored again** (0903676). JetStream keeps the first failed write as the stream's
error. With the disk free again it still refused every batch, clients noticed nothing, and the slot kept Postgres's WAL
without end. It got in because the log is a cache that nobody waits for, so every test that watches clients passes, and
because no test had had a real full disk. Our server now watches for that error, waits until a 16 MiB write succeeds,
and starts JetStream again in the same process. Exiting and leaving that to a supervisor would have taken the small
install's clients down too.

**No node served for 65 s** (48c66a4), in `mixed` with seed 1. After a failover, a node that finds the copy lock taken
expects a peer's checkpoint, and asks for 10 s before it turns to Postgres. That wait began again at each hiccup of the
log, and went on for an epoch that had already ended. Each rule had been tested against one fault. Questions are now
counted across interruptions, and the epoch is checked every 2 s. With the same seed the outage was about 35 s, during
which the slot was dropped twice and the log killed four times. Another seed, with Postgres restarted four times as well, gave about 50 s. While the log is
down, a node without a copy waits rather than risk that all of them copy from Postgres.

**A copy's file that was cut short could crash a node** (01f01a6). The store turns a fault in its mapping into damage,
but lends its rows in place, and a view read them later, outside that guard. The engine's goroutines now ask for a
panic, and report it as damage. This was found by reading; `corrupt-disk` truncates a running node's files, but hits
that moment only by luck, so a test lends a row that lies past the end of its file. What remains: bytes that change
between their checksum and their use. A disk does not do that to memory; a process that writes into the files can.

A node whose own disk is full needed no fix. It sends its clients away at each failed save, goes back to its last saved
version, catches up from the log and serves again.
