# RWA1. A mutator met a passed name, and the question was gone when it ended

**Found by.** An independent tester of the repairs to names, who also found its sibling RWA3.

**How it showed.** The operator answered a label's question by renaming back. Every mutator that was then in one of its tries was saved with the other label: 10 of 20. One that had failed for a passed column was rejected, if the rename came before the node recorded that.

**Cause.** Both checks asked only whether a question is open at the end. No lock holds off the rename of a label, and a column's rename waits just until the failed try ends.

**Fix.** Postgres counts the notes that raise, keep or settle a question. The claim notes the count, and the commit fails if it has moved. A node records a backend's rejection only with a count from before that attempt.

**Tests.** `renamed.test.ts`: "a mutator runs again if a name is given back while it runs".

**Cost.** Two reads of a tiny table for each mutator. In a database that has ever had a question, a node's first failing mutators run once more.
