# RWE6. A failover that loses only heartbeats stops writes after an early restart

It was what was left of [RWC3](RWC3-lost-heartbeats-stopped-writes.md).

**Found by.** An independent tester of the last repairs.

**How it showed.** A standby was cut off, and the tailer restarted within about 3 s of the last change. After the failover, writes waited for `levada resume`, and queued ones were held.

**Cause.** The slot had yet to confirm that change, so the new tailer decoded it again. It named it by its own line, whose fence the standby lacks.

**Fix.** A new tailer asks Postgres whether it has the log's last change, by that change's own line. If so, the changes up to it are the same commits, and keep that name.
To skip all up to the last *delivery* would be wrong: restored files can lack the heartbeats after the change, and use their versions for other changes.

**Tests.** `TestAChangeThatIsDecodedAgainKeepsItsEarlierLine`.

**Cost.** One more query when a tailer starts.

**It also failed RWC3's test once,** on busy cores: the new tailer began before the change. That test now waits until the slot has confirmed it, so each test has one of the two cases.
