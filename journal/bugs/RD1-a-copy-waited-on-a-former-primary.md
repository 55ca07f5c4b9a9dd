# RD1. A copy waited for ever on a former primary

**Found by.** An independent tester of a cluster under faults.

**How it showed.** A node's name for Postgres lagged for a few seconds after a failover, and the old primary came back. The node stayed unready for as long as that server ran, also once the name was right.

**Cause.** A copy waits until the awaited standbys have its snapshot's position. The promoted one never will, and the copy never looked at the address again. Only the tailer did.

**Fix.** Each wait for standbys that has no time limit now ends when the address leads to another server, by the tailer's own check. That covers a copy, a repair and the confirmation of an epoch.

**Test.** `TestACopyStopsWaitingOnAFormerPrimaryOnceItsNameHasMoved`. In the tester's case the node is ready in 0.3 s.

**Cost.** A wait of over 2 s opens a connection every 2 s.
