# 1211. Whom a heartbeat waits for

**The problem.** In ten steady minutes of the target, 8,235 clients took their node for silent ([1190](1190-the-target-on-the-flat-engine.md)). We suspected that heartbeats wait behind the engine's lock, its queue or the pacer.

**They do not.** The heartbeat loop reads only atomic values of the engine, and a due heartbeat passes other frames. In our runs of [1210](1210-a-tick-waits-for-the-last-ones-round.md), nodes whose engines were 30 s behind lost 0 to 3 of 5,000 sockets.

**What [the run's report](runs/target-steady.json) shows:**

- 7,950 of the drops came in two moments, at seconds 164 and 525. In both, the p99 of commits, opens, writes and first loads alike was 1.4 to 1.9 s.
- No node withheld a heartbeat in the whole run.
- All engines together counted only about 160 waits of over a second. A node always has hundreds of patches and queries under way, and a pause of its process would count each. So no node stood still for a second.

An active socket's heartbeat is due after 1.4 s, and its client dials a spare at 2 s. A machine of the target sends 17,000 heartbeats a second. So a stall of about 0.9 s, of a VM or of its link, is enough for 3,300 drops, and leaves no other trace.
That fits all three facts, but is not proved: the report has no counter for each second of each node. More slack would end it, and would add as much to the time in which a dead machine is noticed.

**One hole, found by reading.** The loop passed over a socket that had 4 KiB queued. If that was a patch of a burst, it did not become urgent when the heartbeat fell due, as a smaller one does, and could wait for the whole 600 ms of slack. It now does.
`TestALargePatchThatIsDueAsAHeartbeatPassesItsBurst` shows the order. We do not know that this hole cost any of the 8,235.

[P51](bugs/P51-heartbeats-withheld-for-a-moments-lateness.md) stays open, and its line now names this case too.
