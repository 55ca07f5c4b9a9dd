# 1120. The lab blamed a large commit for a later grant

**The problem.** Earshot's longest wait for a large change was 8,957 ms, while the node counted no long wait ([1045](1045-two-apps-that-the-engine-had-not-seen.md#two-flaws-in-the-lab)).
A trace of the node's queue settled it: the last patch of the 20,000 rows was made 130 ms after their tick. The rows in question came 9 s later, when a grant made them readable.

**Three flaws, each enough by itself.**

| flaw | now |
|---|---|
| The checker asked whether the client needed *any* row of the commit. For a large commit it always did. | The doubt names the rows that entered. The commit was owed from when the client first needed any of those. |
| Only the 200 longest doubts were asked about, and the others counted in full. One grant makes hundreds with the same wait. | For 5,000 more of hot commits, SQL is asked only when the read rule let a row in. That is one lookup by key, and can only excuse less than the queries would. |
| SQL was asked only at fixed ages, so a grant 550 ms before its patch was dated 2 s before it. | It is also asked just before each hot commit. |

**Why it is as strict.** A sample is shortened only by the time in which SQL shows that the client could need none of the rows for which the sample was taken. A change of a row that the client held is never in doubt.
If one of the rows is not found in the commit, or is not needed even at the patch, the sample counts in full. A bystander's window is as long as before.

One case is judged otherwise: a late patch in whose span one of the commit's rows entered and left again, and another was let in later. The first row no longer blames the commit. Alone, it never gave a sample.

A checked run of Earshot, with the whole lab on four busy cores, now gives 1,186 ms.
