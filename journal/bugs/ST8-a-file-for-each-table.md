# ST8. With more tables than open files, the first copy failed again and again

**Found by.** An independent tester of a node's storage.

**How it showed.** With 1,100 tables and a limit of 1,024 files, each first copy ended in "too many open files".

**Cause.** Each table's sorter kept its file open until the table was built. Giving a checkpoint likewise opened every run at once, so that a merge could not take one away.

**Fix.** A load's sorter has its file open only while it reads or writes. A checkpoint opens one run at a time, and the folder deletes none that a checkpoint has offered.

**Test.** `TestOpenFilesDoNotGrowWithTheTables`.

**Cost.** A node that replaces its own copy now ends the checkpoints that it is giving, at their next run.
