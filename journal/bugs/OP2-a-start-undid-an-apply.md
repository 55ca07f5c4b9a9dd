# OP2. A start undid `levada apply`

**Found by.** An independent tester of the operator's procedures.

**How it showed.** A rule was tightened by `apply`. The cluster was then shrunk to one node, whose unchanged file put the loose rule back in force.

**Cause.** Only a lone node noted its file at a start, and a missing note counted as a changed file. Any change also counted for the whole file, so an old file with one new column brought back every old rule.

**Fix** (internal/pg/upstream/start.go). A start applies its file only if that is known to come after what is stored.

- Every node notes its file in its folder. A cluster's process also clears Postgres's note.
- Without a note, nothing is applied.
- The note, the file and the stored configuration are compared rule by rule. If the file still has anything that an `apply` has replaced, nothing is applied.

**Tests.** `TestAStartNeverUndoesAnApply`. Three of its four cases fail without the fix.

**Cost.** A lone node that has no note, or a file that is partly out of date, warns and needs one `levada apply`.

**Turned down.** Merging the file's changes into the stored configuration, which would put a mixture in force that nobody has read.

**What is left.** A deployment that is rolled back to an earlier file counts as a changed file, and is applied.
