# 1243. A cell that changed back inside one tick

**The problem.** One of 1,500 new seeds of `TestRandomTokens` gave a resuming client a patch that failed its digest. The client applies nothing of such a patch, and loads afresh. The case also failed at `ee0da3d7`.

A view ignores changes to column families that it does not have ([1045](1045-two-apps-that-the-engine-had-not-seen.md)), so a piece keeps its version for as long as its cells stay the same. A resume leaves out pieces that are no newer than the client.
Here one commit changed a cell, and the next changed it back. A node that was behind took both in one tick, whose net change altered nothing. The client came from another node, and from between the two commits.

**The mend.** In a table with families, a tick now notes the columns that had other cells on the way, and all of them if the row was gone meanwhile. Those count as altered.
Counting every column of a row that changed twice would be simpler, but a busy counter would then wake the views that ignore it.

For clients on an old schema, whose columns may be in other places, any such note counts for all columns.
