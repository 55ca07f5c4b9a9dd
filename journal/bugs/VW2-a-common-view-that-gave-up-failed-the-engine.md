# VW2. A common view that gave up could fail the engine

**Found by.** An independent tester of views.

**How it showed.** One insert took a shared list beyond 512 mentions. The engine panicked, and the node closed every socket.

**Cause.** Giving up changes the view's fact, which also leads to `history.begin`, and so to the read of freed memory in [VW1](VW1-a-ban-was-missed-after-a-large-commit.md).

**Fix and cost.** Those of VW1.

**Test.** `TestFormerMentionsAreRetainedUntilTheyHaveBeenCompared`.
