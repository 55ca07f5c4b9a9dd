# U121. The present rules are put over a backup that has none (open)

**How it shows.** A release drops a secret column and then lists no columns. The nodes are stopped, a dump from before that lacks the schema `levada` is restored, and the nodes are started. Clients are sent the column. Under running nodes that table is closed, but rows that come back with no further column are served under the present rule.

**Found by.** The developer who fixed [O140](bug-O140-later-rules-over-a-backup.md).

**Cause.** Such a backup says nothing of the rules of its day. A process that starts and finds nothing installed stores its own file, as at a first start.

**What was considered, and not built.** A node could keep each table's column names in its folder, and close tables at such a start as a running tailer does. That leaves the rows. To close every table after any such restore would cover both, but would also stop each developer who resets a database.

**Test.** `TestANodeThatStartsAfterARestoreWithoutTheSchemaSyncsNoColumnThatCameBack`, expected to fail.
