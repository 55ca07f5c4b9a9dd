# TE3. After a failed guess, the Go client matched temporary ids by position

**Found by.** An independent tester of the clients and connectors.

**How it showed.** A guess inserted a comment and then failed, and a replay showed the comment. A delete by its temporary id removed another row that the backend had inserted first.

**Cause.** A mutator that has shown no row is sent with an empty `guessed`. The client left that out if the write had any temporary id, and the failed run had drawn one.

**Fix.** It is sent with an empty `guessed` in that case too, as in TypeScript. A write that uses the id is rejected as `missing_id`.

**Test.** `TestARowThatOnlyAReplayShowsGetsNoRealIDAfterAFailedGuess`.

**Cost.** That also holds for a mutator that an earlier release has queued, if its guess no longer shows any row.
