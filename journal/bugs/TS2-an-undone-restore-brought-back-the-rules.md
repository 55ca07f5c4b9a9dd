# TS2. Undoing a restore brought back the earlier rules (partly open)

Ended by [2001](../2001-a-folder-that-knows-later-rules.md).

**Found by.** An independent tester of restores.

**How it showed.** A restored database took the original's name, and a read rule was tightened there. When the original was swapped back, a new client was sent the hidden row, and `levada status` passed.

**Cause.** A node took a later configuration that was applied in another database for that of a staging copy, and closed nothing.

**Fix.** That excuse holds only if the node's schema came from another address. A node knows that it came from this one by its folder's note, or once it has caught up here. It then closes the tables that differ, as after a restore of files.

**Test.** `TestADatabaseThatIsPutBackDoesNotBringBackItsRules`.

**Cost.** Any database with an earlier configuration that takes a later one's address needs a `levada apply`, if the two differ. A staging folder that is pointed at the original still closes nothing ([FZ2](FZ2-a-staging-folder-closed-the-originals-tables.md)).

**What is open.** If the way back is a change of the nodes' URL, the original looks just like one to which a staging folder has strayed. To close its tables would let one such folder stop production.
`TestGoingBackToTheOriginalsURLDoesNotBringBackItsRules` is expected to fail.
