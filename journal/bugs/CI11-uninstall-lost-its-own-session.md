# CI11. `levada uninstall` lost its own session

**Found by** running the tests of `internal/pg/upstream` under the race detector on overloaded cores.

**How it showed.** Four tests of uninstalling failed with "terminating connection due to idle-session timeout".

**Cause.** The product was wrong. Postgres ends the session that has the slot's lock after 3 idle seconds, so that a frozen process cannot keep it. `Uninstall` left that session idle twice:
while it searched 250 KB of SQL for declarations, which takes 0.3 s of a core under the race detector and took 3.4 s there, and while it removed the stream. So a log that took 3 s to answer
failed the command after the stream had gone. A second run would have finished the job.

**Fix.** The search comes before the lock, and the session is kept in use while the stream is removed.

**Test.** `TestUninstallingKeepsItsLockWhileALogIsSlowToRemove`.

**Cost.** None.
