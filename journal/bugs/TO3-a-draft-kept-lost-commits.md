# TO3. A first copy in pieces kept values that Postgres lost in a crash

**Found by.** An independent tester of the operator's tools.

**How it showed.** The app wrote with `synchronous_commit = off`, and a backend was killed just as a draft had been read. Complete queries then had values that Postgres did not.

**Cause.** A piece's snapshot showed commits that were not yet on the disk. A backend's crash does not change the history's name, and the repair took the rows for unchanged, since they had their old `xmin` again.

**Fix.** Each piece takes its snapshot, has the WAL flushed by a commit on another connection, and only then reads. A crash in between ends the piece's own connection.

**Tests.** `TestADraftGetsNoRowThatACrashCouldTakeBack`.

**Cost.** One more connection while a draft is read, and one commit for each piece.
