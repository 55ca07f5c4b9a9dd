# CI5. A test waited for a copy with no tailer running

**Found by** repeated runs of `TestRandomTransactionsAndMigrationsGiveOnlyCommittedVersions` on overloaded cores.

**How it showed.** Seed 3 "gave up waiting until there is a new copy" in 6 of 8 runs side by side.

**Cause.** The test was wrong. A stream that has been given more decoding memory ends with `ErrRestart` to give it back, and a tailer then opens the next.
The test did so only while it followed the stream. If that end came while it waited for a copy, nothing followed the next migration, and every copy was rightly refused.

**Fix.** After each refused copy, the test takes what the stream has given, and opens the next stream if asked to. Any other end of the stream fails the test at once. Its seeds, load, limits and checks are unchanged.

**Tests.** That test, whose seed 3 then passed 20 runs of 20.

**Cost.** None.
