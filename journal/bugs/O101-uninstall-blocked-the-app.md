# O101. Uninstalling beside a dump blocked the app

**How it showed.** `levada uninstall` ran while a transaction had read a synced table with a generated column. The app's plain `SELECT` of that table was still blocked after 95 s, although the command had given up at 60 s.

**Found by.** A tester of the operator's tools.

**Cause.** To drop a trigger or put back a replica identity takes the table's strongest lock. The command queued for that without limit, and every later query waited behind it. Its session stayed in the queue after the process had gone.

**Fix.** It waits 1.5 s for a lock, as Levada does wherever else it changes a table of the app's, and then says why it has failed. `TestUninstallingDoesNotQueueBehindALongReader` shows that, and that nothing has been removed.

**Cost.** The app's queries can wait 1.5 s for each table that is in use. The command must be run again after the dump. If a reader begins between its trial and its real run, the slot and the log are already gone by then.
