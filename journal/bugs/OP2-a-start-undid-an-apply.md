# OP2. A start undid `levada apply`

**Found by.** An independent tester of the operator's procedures.

**How it showed.** A rule was tightened by `apply`. The cluster was then shrunk to one node, whose unchanged file put the loose rule back in force.

**Cause.** Only a lone node noted its file at a start, and a missing note counted as a changed file. Any change also counted for the whole file, so an old file with one new column brought back every old rule.

**Fix** (internal/pg/upstream/start.go). A start applies its file only if that is known to come after what is stored.

- Every node notes its file in its folder. A cluster's process also clears Postgres's note.
- Without a note, nothing is applied.
- A file is applied only if that of the last start has been in force ever since. An `apply` that changes anything outdates every note.

**Tests.** `TestAStartNeverUndoesAnApply`. One step of `TestALoneNodeAppliesItsFileOnlyIfThatHasChanged` had expected an edited file to replace an earlier `apply`, and now expects that to stay.

**Cost.** After an `apply`, or without a note, a lone node with a changed file warns, and needs `levada apply`.

**What failed.** The first fix compared the note, the file and the stored configuration rule by rule, and applied a file that had nothing which an `apply` had replaced.
An independent tester of that fix got past it with two applies in a row, and with a list of columns. It also let a stray node with no note start beside a cluster.

**Turned down.** Merging the file's changes into the stored configuration, which would put a mixture in force that nobody has read.

**What is left.** A deployment that is rolled back to an earlier file counts as a changed file, and is applied.
