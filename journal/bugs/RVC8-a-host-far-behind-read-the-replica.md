# RVC8. A phone that was five results behind made its condition on the replica

**Found by.** An independent tester of conditions and files.

**How it showed.** A busy Dart app got a new row with the count 0, and wrote 1 if unchanged. The count was 10 by then, and the write was saved.

**Cause.** The core keeps four results that the app has yet to get. It passed over the confirmation of an older one, took the row for one that the app had never seen, and used its own copy.

**Fix.** From such a confirmation until the next, a condition on a row that the app is not known to have is refused as `not_seen`. With `seen` it works as usual.

**What failed.** Keeping every result has no bound while a stream is paused. Refusing every condition in that state would hit fast typing on a slow disk.

**Tests.** `TestAConditionNeverGoesByTheReplicaWhileTheAppIsFarBehind`.

**Cost.** That refusal, and one method of a Go query, `Missed`.
