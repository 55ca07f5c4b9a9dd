# RWE6. A failover that loses only heartbeats stops writes after an early restart

This bug is open. It is what is left of [RWC3](RWC3-lost-heartbeats-stopped-writes.md).

**Found by.** An independent tester of the last repairs.

**How it showed.** A standby was cut off, and the tailer restarted within about 3 s of the last change. After the failover, writes waited for `levada resume`, and queued ones were held.

**Cause.** The slot had yet to confirm that change, so the new tailer decoded it again. It named it by its own line, whose fence the standby lacks.

**What would fix it.** A tailer could keep the earlier name for a change that was delivered before, if Postgres is shown to have that very commit.

**Tests.** `TestAChangeThatIsDecodedAgainKeepsItsEarlierLine`, which is expected to fail.

**It also failed RWC3's test once,** on busy cores: the new tailer began before the change. That test now waits until the slot has confirmed it, so each test has one of the two cases.
