# LB4. A merge that does not fit is tried again at once

**Found by.** An independent tester of a node's storage, as a lead.

**How it showed.** On a short disk, 200 looks at the free room in 50 ms made 200 attempts at one merge, each with a warning in the log. A node looks after each flush, and after each 4 MiB of ticks.

**Cause.** Each look ended the pause after a failed large merge, since ticks wait until that goroutine has seen whether some merge frees room. If none did, it went on to the merge that had just failed.

**Fix.** A look ends the pause only if some merge fits and frees room (`awaitRetry` in internal/store/compactor.go). Otherwise it lets the ticks go on. A merge that fits, and fails for another reason, is still tried at each look.

**Test.** `TestAMergeThatDoesNotFitIsNotTriedAgainAtEachLookAtTheDisk`.
