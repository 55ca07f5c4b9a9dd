# W71. An owner's write and another's change of the same row waited for each other

**How it showed.** Twelve users wrote to two boards and their posts, and a trigger counted each change of a post in its board. Of 3,131 writes, 67 took half a second or more.
It came with the fix of [W17](bug-W17-a-write-outlived-its-right.md).

**Cause.** The owner's write locked the board, which names the user, and then the post. Any other change locked the post, and then its trigger wanted the board. Both waited until a write's `lock_timeout` of 500 ms ended.

**Fix.** A write locks the rows that grant it only after all its operations, since it now [judges its rules again](bug-W40-a-ban-stops-no-write-under-way.md) then. A transaction that has the board and wants the post
can still meet it in the opposite order. So a first attempt waits only 50 ms for a granting row, and then lets go of everything.

**Test.** `TestAWriteThatWaitsForItsRowKeepsNobodyFromItsParent`.

**Cost.** A write whose membership is locked for over 50 ms does its work twice. A write that takes away its own right still locks the granting rows first.
