# P3. A node that reached only Postgres stayed ready

**Found by.** The review of b9051ec.

**How it showed.** It lost the log and its peers, and kept its clients on old rows for as long as that lasted.

**Cause.** A node judged itself only by its peers' answers.

**Fix.** A node that has had no commit for 2 s asks Postgres how far the slot is confirmed (`internal/follow/stall.go`). If that is past its own version and it hears no tailer, others are being served, so it is unfit. So it is if Postgres is behind it, and it then ends the epoch. The finding holds until the copy moves.

**Test.** `TestANodeThatReachesOnlyPostgresFindsThatItIsStale`.

**Cost.** During a stall each node connects to Postgres twice a second at first, and later every 10 s. The slot is confirmed 2 to 4 s late, so this is slower than asking a peer. If every node is cut off from a log that works, none is ready.
