# W71. An owner's write and another's change of the same row wait for each other

**This is open.** It came with the fix of [W17](bug-W17-a-write-outlived-its-right.md). Nothing is lost or rejected.

**How it shows.** Twelve users wrote to two boards and their posts as fast as they could, and a trigger counted each change of a post in its board. The rule let in a board's owner and its crew.
Of 3,131 writes, 67 took half a second or more. Before that fix there were 6,246 in the same time, and the slowest took 61 ms.

**Cause.** The owner's write locks the board, which names the user, and then the post. Any other change locks the post, and then its trigger wants the board. Both wait until a write's `lock_timeout` of 500 ms ends.

**What could mend it.** Locking the written row first would only move the cycle: one user's update of a board and of a post in it would then take the membership and the board in opposite orders.
A write could take all its locks without waiting, and wait for a busy one only while it holds no other.

**Test.** `TestAWriteThatWaitsForItsRowKeepsNobodyFromItsParent`, which is expected to fail.
