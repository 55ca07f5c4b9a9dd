# FT4. An earlier client's write has no basis

**Found by.** An independent tester of the fixes to restores. `f057d1b2` has it too. It is open.

**How it showed.** A client of `ba107268` queued an edit of a row that a restore then lost. The app gave its id to a new row, and the edit overwrote that.

**Cause.** That client sends no `basis`, so the node finds no cut to judge the write by. The changelog said that the fix needs the new client, but promise 86 has no such exception.

**Why the hello's version is no basis.** It says what the device had when the socket opened, and not when the write was made. We judged this by reading, and did not build it.

- It can be too new. The device gets the restored rows while its write still waits, and then reconnects. Its hello is now from after the restore, and the write passes.
- It can be too old. The device gets the restored rows, and the user then edits a new row. That write and all like it are rejected for as long as the socket lasts.

After such a reconnection, an old edit of the lost row and a fresh edit of the new one are the same messages. Nor does a hello say how many writes are queued, so a node cannot note which came before it.
A client that is upgraded before it reconnects gives its stored writes a basis.

**Why the device cannot mend it.** The device runs the released code of `ba107268`, which no change of ours reaches.

**Test.** `TestAnEarlierReleasesQueuedWriteReachesNoNewRow`.
