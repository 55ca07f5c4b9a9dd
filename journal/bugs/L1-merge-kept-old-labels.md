# L1. A merge labelled its run with an enum's old labels

**Found by.** The review of b9051ec.

**How it showed.** After `ALTER TYPE ... ADD VALUE` and a merge, one update made the node take its copy for damaged. After a second new label, queries silently missed rows.

**Cause.** Runs from before and after a last label was added have the same keys, so they may be merged. The result took the table of its smallest input, which could lack the label.

**Fix.** It takes the table of the input that has most labels. The schema's own table would also know them all, but a later label could then outdate the merged run although it outdated no input,
and an index that is in use would be missing from it.

**Test.** `TestAMergedRunKnowsTheLabelsOfAllItsRows`, with the enum in an index and in the key.

**Cost.** None. A copy that was spoiled earlier is replaced, since this release starts a new epoch.
