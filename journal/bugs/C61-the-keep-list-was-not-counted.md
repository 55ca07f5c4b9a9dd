# C61. An operation's `keep` list escaped the bounds on queued writes

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** It was found by reading. A write of 1 MiB can have 300,000 empty names under `keep`, which take 5 MB once decoded. It counted as 400 bytes, so each socket of a user could queue 256 of them.

**Cause.** `size` in `internal/write/queue.go` was written before that field.

**Fix.** Each name counts as a column does.

**Test.** `TestTheSizeOfAWriteCountsItsListOfKeptColumns`.

**Cost.** None.
