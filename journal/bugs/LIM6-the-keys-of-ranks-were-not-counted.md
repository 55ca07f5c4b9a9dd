# LIM6. A list in the order of a relation took gigabytes that no budget counted

**Found by.** An independent tester of limits.

**How it showed.** 1,500 jobs were listed by the name of their customer, which had 900 KB. The node took up to 2,617 MiB, and counted 1 MiB.

**Cause.** Each entry of a ranked list has its rank's sort key, and a long list notes a second copy. A view's size counted only cells.

**Fix.** Both copies are counted, so the user's budget ends such a list. The Go client, which serves HTTP too, had the same copies while it sorted. It now sorts each related row's value once, and gives rows its number.

**Tests.** `TestARankedListIsChargedForEveryCopyOfItsRanks`, `TestRowsThatAreOrderedByOneLongValueDoNotEachCopyIt`.

**Cost.** Such a list is refused as `overloaded`, and not served. To keep each rank once would serve it, for a further lookup in every comparison of every ranked list.
