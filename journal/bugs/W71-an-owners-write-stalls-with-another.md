# W71. An owner's write and another's change of the same row waited for each other

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** Twelve users wrote to two boards and their posts, and a trigger counted each change of a post in its board. Of 3,131 writes, 67 took half a second or more.
It came with the fix of [W17](W17-a-write-outlived-its-right.md).

**Cause.** The owner's write locked the board, which names the user, and then the post. Any other change locked the post, and then its trigger wanted the board. Both waited until a write's `lock_timeout` of 500 ms ended.

**Fix.** An operation locks its own row first, and only then the rows that grant it. (Locking those only at the end of the write caused [W90](W90-a-trigger-grants-the-right-again.md).) A transaction that has the board and wants the post
can still meet it in the opposite order. So a first attempt waits only 50 ms for a granting row, and then lets go of everything.

**Test.** `TestAWriteThatWaitsForItsRowKeepsNobodyFromItsParent`.

**Cost.** A write whose membership is locked for over 50 ms is tried again.
