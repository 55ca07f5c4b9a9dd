# FA1. A restart undid the second of two applies

**Found by.** An independent tester of the first fix of [OP2](OP2-a-start-undid-an-apply.md).

**How it showed.** A lone node's file was edited and applied, and a tighter rule was then applied from elsewhere. A restart put the file back in force. An old file with one more column also brought back a withdrawn column.

**Cause.** A start objected only to settings that were as at the last start, and took a list of columns for one setting.

**Fix.** Once an apply has changed anything, a start applies nothing.

**Test.** `TestAStartNeverUndoesAnApply`.

**Cost.** After an apply, each later change needs an apply too, until the node has started with the file that is in force.
