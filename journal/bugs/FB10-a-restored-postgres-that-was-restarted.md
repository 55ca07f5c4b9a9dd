# FB10. One restart of a restored Postgres let a queued delete reach another row

**Found by.** An independent tester of the fixes for restores.

**How it showed.** With `archive_mode`, restored files were started and restarted before any node looked. A queued delete of a lost row then removed a new one.

**Cause.** The cut was put where the latest run began. The unseen run's shutdown had moved that past the lost versions.

**Fix.** When a tailer ends the epoch because commits may be lost, it moves the cut back to the run's last mark.

**Tests.** `TestTheVersionsOfARunThatNoNodeSawDoNotCountAsKept`.

**Cost.** None. Rows that the app inserts during the unseen run still pass for the backup's.
