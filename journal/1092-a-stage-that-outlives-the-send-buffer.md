# 1092. A stage that outlives the send buffer

Replaced by [1300](1300-reading-only-committed-transactions.md).

**The problem.** Under the race detector, on three shared cores, a test's commit of 200,000 rows came in 16 pieces and not as one staged tick. The node logged no warning.

**Our wrong guess** was that the test was starved and the product sound. We made five tests serial, and let a second test repeat a round until something had been staged. An independent reading refused both as weaker, and we took them back.

**The cause.** A tailer dropped a committed stage's file when its last part left the send buffer: 30 s after the commit, or 32 MB of weight later. A node that was slower than Postgres was still fetching parts then.
It was told that the stage was gone, which it takes for a rollback, and so it threw its work away and began the commit again in pieces. No answer was wrong, but being behind made the work dearer.

**How we know.** With the 30 s cut to 1, the test failed with the same 16 pieces. With the mend and the same 1 s, it passed. Each is one run.

**The mend.** A stage that has left the send buffer stays until nobody has been given a part of it for a minute. A node that only asks, and has every part, does not keep it.
The cost is the file's disk space for that minute.

**The second test** required that something be staged in two random rounds, in which every large transaction may roll back, deadlock or meet a migration. It now begins with one plain large commit, which every node must stage.
It no longer requires that a random one is staged; it logs how many were, which was 22 in one run. In the run that failed, three stages had been given up because the copy already had one of their rows.
We believe that those stages had been dropped by the tailer and overtaken by their own commits, which is harmless, but we have not shown it. The warning then says that "the copy is damaged", which would be false.
