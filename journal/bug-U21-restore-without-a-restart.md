# U21. A restore without a restart can cost a client one wrong patch (open)

**How it showed.** Postgres goes back without restarting, and the log and the nodes forget the lost commits too. A client that has one is resumed by its keys. It refuses the patch by its digest and loads again, so the app sees nothing wrong.

**Cause.** A history is named by the server's start time, and a client's version is trusted if that name is the node's.

**Fix.** None yet. Three designs were worked through, and none was built:

- Checking the first patch's digest on the node needs the old contents of the rows that changed, which it does not have.
- A random name for each hold on the slot makes every client resume by content after each restart of a tailer, and fails if the tailer's memory goes back as well.
- A position that carries its commit's time is sound. It changes the format of every patch, and each node must keep the times of old versions, also across restarts.

**Test.** `TestResumingASnapshotOfPostgresSendsNoWrongPatch`, which is expected to fail.

**Cost.** None.
