# U9. A starting node served commits that Postgres had lost

**Found by.** The review of b9051ec.

**How it showed.** After a restore the log still had the lost commits, and the tailer started too early to see them. A node read them, was then past the end of the WAL, and called itself current.

**Cause.** Catching up ended at any version beyond the WAL, whichever run of Postgres it came from.

**Fix.** Catching up ends only at a commit of Postgres's present run. At one of an earlier run the node asks whether Postgres has come that far, and ends the epoch if not. That needs no tailer, and also covers a new copy that is followed by lost commits.

**Test.** `TestAStartingNodeTakesNoLostCommitFromTheLog`.

**Cost.** None.
