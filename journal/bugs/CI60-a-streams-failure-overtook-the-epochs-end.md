# CI60. A stream's failure overtook the end of its epoch

**Found by** CI, on Postgres 17.

**How it showed.** Now and then, `TestSecondTailStopsWhereItsEpochIsReplaced` got `publication "levada" does not exist`, and not the end of the epoch.
A node logged a warning in place of a notice. No row was lost or wrong.

**Cause.** A new epoch commits a row in `levada.ended`, and then drops the publication. Before 18, Postgres fails when it decodes that second commit.
A Tail that looks for migrations itself, as on 17, reads ahead in one goroutine and decodes in another. The reader ended the Tail at once, with the first commit still to be decoded.

**Fix.** Postgres's failure to decode keeps its place in the stream, as it does in a Tail that does not read ahead. A failed connection still ends the Tail at once,
since the decoder may be waiting for the same server.

**What failed.** An earlier fix took that error for the epoch's end, but in the decoder, which the error never reached. It also hid Postgres's own text. It is removed.

**Test.** `TestSecondTailDecodesItsEpochsEndBeforeALaterFailureOfItsStream` holds the decoder until Postgres has failed. Without the fix it fails every time on 15 and 17.

**Cost.** None.
