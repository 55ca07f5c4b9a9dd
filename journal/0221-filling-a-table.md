# Filling a table

**Problem.** Some migrations need values that only Postgres has: a volatile default, a retyped column, a further table. Every node
must show them from the same version, a crash must cost only time, and commits must keep flowing.

**Options,** weighed on paper.

1. Each node copies the table from a snapshot of its own. That is fast, but N nodes scan Postgres N times, and nodes that do not know
   each other cannot agree on when all have finished.
2. The tailer reads chunks between two marks in the stream, and drops the rows that changed between them. It takes no locks, but the
   next tailer may start between the marks, and a second one would read other bytes for the same version.
3. One statement locks a chunk `FOR SHARE`, writes it to the WAL as a message, and moves a cursor. The chunk is then exactly those
   rows at that commit, for any tailer, and the cursor is as durable as it is.

**Choice.** 3. Its price is that the table passes through the WAL and the log once, and that locking writes every page. The statement waits
20 ms for a row and then tries a smaller chunk, so it is never the app that loses a deadlock. Any role can write a message, so one counts only in a
transaction that has also moved the cursor.

The rows go into a hidden twin with all the columns, which takes the table's place at one commit. Hidden cells in the table itself would save
disk, but every read would have to cut them off, and a new key or partition would need something else anyway.

**The hole.** An update does not carry a large value that it left alone. If it also moves the row to a key behind the cursor, the twin
cannot make that row, and the fill will not come by again. The tailer lists such keys, and the fill reads them too. It may finish only once the stream is
past its last chunk and the list is empty. `TestFillIsExactUnderWritesAndAcrossTailers` has such moves.

**What needs no fill.** A column with a constant default, a dropped column and a new index are all made from a node's own rows. The copy
changes its schema in one tick, and casts the rows of older runs as they are read; that costs one comparison of pointers when there are none.
Runs are then rewritten one at a time, at the pace of a merge. An index changes no answer, so each node starts to use it when it has it,
which is the one thing that nodes do at different versions.
