# W40. A ban, or an update of a shared row, does not stop a write that is under way

**This is open.** It is what the fix of [W17](bug-W17-a-write-outlived-its-right.md) leaves.

**How it shows.** A post has passed its rule, and its commit is slow. Meanwhile its author is banned, or its board is closed. The post is saved after that has committed.

**Cause.** A `not exists` has no row to lock. A row that many users rely on is locked only against its deletion, since a shared lock makes writes deadlock whose triggers update it.
A rule that needs a default or a generated value is tested only in `RETURNING`, where a lock would pass over rows that the statement has changed.

**What could mend it.** An exclusive lock on shared rows would make all writes under one parent take turns. For `not exists`, the app's own inserts would have to take a lock as well, which needs a trigger on that table.

**Test.** `TestABanOrAClosedBoardStopsAWriteUnderWay`, which is expected to fail.
