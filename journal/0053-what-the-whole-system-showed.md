# What testing the whole system showed

`e2e/` runs the binary as real processes, with the Go client. In its fault tests money moves between accounts fifty times a second, so
any mix of versions shows as a sum that is not zero; and a trigger records each time that a client's write is applied, so a lost,
doubled or reordered write shows at the end. Each part had passed its own tests. Together they gave no wrong row, and these faults:

- **Two stalls in a row moved clients.** The log was frozen for 8 s, and then Postgres. A client held a beat from the first stall, a
  rival's answer from the lull, and a beat from the second, and 5 of 24 took their node for the only stale one. I first blamed nodes
  recovering at different moments; a scripted test of repeated stalls showed the real cause. Clients now compare when each node last
  had news, not how far behind each was when asked, and only by a beat at least 1 s after the answer. This replaces the rule of 061.
- **Writes and records did not look for the primary.** With the standby first in the URL, records were never stored. The failover
  test had passed only because it named the primary first.
- **A test proved less than it said.** It wiped the log to leave a stopped node with a gap, but the slot had not been confirmed
  that far, so a new tailer simply replayed the commits. It now waits for the slot, and asserts that the node took a checkpoint.

One stall remains. Restarting the three log servers within a third of a second, and then both tailers, holds up commits for 4.5 to 8 s:
a tailer that has just started waits for JetStream's election, to learn whose log this is. I tried asking any replica for the last stored
batch instead. It changed nothing, so it was taken out. A log server now has `/healthz`, for a rolling restart to wait on.

A node starts its tailer only after it has checked its rules, its folder and its log against the database. The other order would leave
a slot, keeping WAL, in whatever database a mistyped URL had named.

Measured on a busy shared machine, with few clients:

| | |
|---|---|
| tailer killed, until every client is current | 0.6 s |
| tailer frozen | 3.5 s |
| node frozen, until its clients notice | 4.0 s, and current 0.1 s later |
| 100 nodes and 200 clients on 32 cores | ready in 7.6 s, with one slot and one copy from Postgres; a commit reached the last client in 77 to 319 ms |
| Postgres 17 fails over with its slot | same epoch, no socket closed |
