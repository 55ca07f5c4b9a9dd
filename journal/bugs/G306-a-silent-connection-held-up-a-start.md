# G306. A silent connection held up a start, the taking of the slot, or a copy, without end

**Found by.** A tester, with the black-box check at seed 360021.

**How it showed.** A proxy swallowed one connection to Postgres while a process was starting, taking the slot or copying. The process was still waiting on it after 90 s, though every new connection worked, and it logged nothing.

**Cause.** Only the connections of a running tailer, and those of writes, were watched.

**Fix.** Every connection of internal/upstream has a watch. When it has waited 10 s for a byte, the watch asks Postgres about it on a new connection. If its process is gone, idle, or blocked in sending, and 5 s later still nothing has come, it is closed, and its user tries again.
A Postgres that is at work, or cannot be asked, is waited for as before. The installation of the ledger's functions has a connection of another kind, and is simply tried again after a minute.

**Test.** `TestASilentConnectionHoldsUpNoStartAndNoCopy`. No test has a process that is blocked in sending, or that minute.

**Cost.** A goroutine for each such connection, and a short further connection every 6 s while a statement takes over 10 s. A copy begins again if one of its connections carries nothing for 15 s.
These connections are replaced after about 15 s, and not within the 5 s of a write's, since to cut a long copy by mistake costs much more.

That breaks promise 27. `TestASilentConnectionOfACopyIsGivenUpWithinFiveSeconds` showed it.

**Closed** by [979](../0979-four-small-stalls.md).
