# W8. Errors that come every time were taken for an outage

**Found by.** The review of b9051ec.

**How it showed.** A mutator with too many values for one statement (08P01), or a trigger that raised 28000, was tried for ever, and blocked its client.

**Cause.** Whole classes of SQLSTATE were taken for momentary, wherever they were raised.

**Fix.** There are three kinds now, in the node and in `@levada/server`. 08P01, 40002 and most of the classes 25 and 28 reject the write at once. Locks, deadlocks, real conflicts, a full disk and lost connections never do.
Between them are the errors that may be either: any passing code from PL/pgSQL's `RAISE`, lack of memory, an internal error, and an error of the driver on a live connection. Those end a write after 30 s if another write has gone through,
and otherwise after 10 minutes. The handler cuts a long refusal short, and the node gives up a write whose answer is too long. See [W1](W1-mutator-given-up-for-a-lock.md).

Two neighbours were found on the way. A connection that had become read-only was used again for ever, and one with a prepared statement that the node had lost track of failed a good write. Both are now closed.

**Test.** `lasting-errors.test.ts`, `TestAnErrorThatOnlySoundsLikeAnOutageRejectsItsWrite`, `TestAnErrorThatKeepsComingEndsItsWriteOnceAnotherHasGoneThrough`, `TestAnAnswerThatIsTooLongEndsItsWrite`,
`TestAConnectionThatHasBecomeReadOnlyIsReplaced` and `TestAPreparedStatementThatTheNodeHasLostTrackOfCostsNoWrite`.

**Cost.** On an idle node, an internal error or a lack of memory now blocks its client for 10 minutes, where it was 30 s.
