# ST3. With 2,000 tables, one update in each took 1.5 GiB

**Found by.** An independent tester of a node's storage.

**How it showed.** At the next flush, a node with a copy of 1.3 MiB went from 72 to 1,679 MiB.

**Cause.** Each run that is installed publishes a layout of all tables. Two lists kept released snapshots, and so their layouts, until later ticks.

**Fix** (internal/store/engine.go). Each new layout clears the released snapshots out of both lists. That covers merges and side files too. The same case then went from 71 to 122 MiB.

**Test.** `TestAFlushOfManyTablesKeepsFewLayouts`.

**Cost.** None measured. The time of such a flush still grows with the square of the tables.
