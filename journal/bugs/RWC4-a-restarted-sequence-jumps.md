# RWC4. A sequence that the app had restarted jumped past an earlier skip

**Found by.** An independent tester of restores.

**How it showed.** `--skip-ids s=500` moved such a sequence by 10,160, and its padded keys then collided.

**Cause.** It was behind its last skip, which a restore also brings about.

**Fix.** After a whole restore, a named sequence goes only past the skips that the restore has undone. The command prints the whole distance.

**What stays.** After a restore of some tables or rows, the two look alike, and the sequence jumps ([RWE2](RWE2-a-named-sequence-gave-a-key-twice.md)). `levada pause` could note which sequences are behind already.

**Tests.** `TestANamedSequenceThatTheAppHasRestartedMovesOnlyByItsMargin`. `TestARestartedSequenceMovesOnlyByItsMarginAfterARestoreOfRows` is expected to fail.
