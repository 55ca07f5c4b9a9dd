# T23. The test of a long row paused the other tests

**How it showed.** In `make race`, 37 tests of `internal/upstream` failed within seconds of each other. Postgres had taken their tailers for silent.

**Found by.** A run of CI.

**Cause.** The new test of [U20](../../README.md#known-issues) reads a row of 261 MiB. Under the race detector, that made Go's collector stop the whole process for up to 2.7 s, and Postgres waits 2 s for a tailer.

**Fix.** That test no longer runs beside the others. None of its assertions changed. Run side by side on one loaded machine, the package failed the old way, and passed the new way with no pause over 0.6 s.

**Cost.** The package takes up to 11 s longer.
