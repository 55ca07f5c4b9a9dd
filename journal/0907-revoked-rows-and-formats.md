# 907. A bound on revoked rows, and a number for SQLite's format

## Revoked rows

A device stores a log of changes, which a snapshot replaced only once it had grown by half. On a quiet account a revoked row so stayed for months (H306).
A client cannot tell a revocation from any other row that leaves, so a snapshot for each would rewrite all rows whenever a list moves on.

The state now has one bit, which says that the log has departed rows. A session takes a snapshot an hour after the bit is set, or at once if it starts with it.
A deadline stored as a date would spare most starts that snapshot, but would trust the device's clock. The cost is that most starts after real use rewrite the rows once, after they are shown. We have not measured it.
A snapshot for which there is no room is left out and tried again, since the alternative is to take all rows from a user who may be offline.

`PRAGMA secure_delete` would also clear SQLite's free pages. We did not set it, since by our reading each deletion then needs room in the journal, and [a full device must be able to delete](0905-a-queue-has-one-home.md).

## Formats

SQLite's number is in a table, because apps use `user_version` for their own migrations. Format 1 has the tables of the unnumbered files, so a file with no room for its number still opens.
A later number is refused before any statement that could change the file.

The state's checksum used to name its commit, and was ignored if that differed, because older tabs passed it on unchanged. So damage to the commit's number went unseen.
It is now a plain number and always checked. A state from an earlier release is checked only for its shape, until its next commit. To check the old sum strictly would have given up the queue of any device on which two older releases had run side by side.
The tests open what b9051ec, 789b465e and ee4c080f really stored, in both IndexedDB and SQLite.
