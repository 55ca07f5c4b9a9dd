# NAT14. An `exists` froze a native client for a minute

**Found by.** An independent tester of the native clients.

**How it showed.** With 20,000 issues in one project, a list of those whose project has a blocker took 59 s.

**Cause.** Each row searched all its siblings anew.

**Fix.** The result for a large group is kept by its join, until a row changes or the step ends.

**Tests.** `TestAnExistsIsWorkedOutOnceForAllRowsThatJoinAlike`. It replaces the case `exists` of `TestWhatCannotBeSharedIsPaidForWhileItIsMade`, which needed that quadratic work.

**Cost.** None.
