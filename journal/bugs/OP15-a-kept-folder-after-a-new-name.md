# OP15. A node that had kept its folder did not start after a restore

**Found by.** The project's own review of restores.

**How it showed.** A dump without the schema `levada` was restored, and a log and a node with empty folders started first. A node with its folder then said that it held a copy of another database.

**Cause.** The first process knew no former name, so the database got a new one.

**Fix** (`Installation.Renamed`). Postgres records that a restore lost its name. A node whose folder was made at the same address then hands down its ids and columns, and takes a new copy. A folder from another address is still refused.

**Tests.** `TestANodeWithItsFolderJoinsThoseThatStartedEmptyAfterARestore`.

**Cost.** None.

**The fix's own bug.** That record held for ever. So a staging database that was made from such a dump took over production's folder, if production's address came to lead there.
No moment is known at which all folders have come back, so the record cannot be cleared. It now has the time of the new name, and a folder with a later commit is refused (`TestARenamedDatabaseDoesNotTakeOverAFolderThatFollowedAnotherSince`).
