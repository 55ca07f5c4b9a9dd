# DEV20. An edit on top of a rejected one replaced the winner's

**Found by.** Known from the last round, and shown by an independent tester of the TypeScript client. A trial of the demo met it with a status that was moved and moved back.

**How it showed.** Two devices both raised a version to 2. The loser's first edit was rejected. Its second expected 2, and was saved.

**Cause.** Only values were compared, and the value had come from a write that was never saved.

**Fix.** All the writes that a condition names must have been saved. For a write of `f8299e67`, its basis says whether it may rest on a rejected one ([3120](../3120-a-condition-names-what-it-was-made-on.md)).

**Tests.** `TestAConditionNeedsTheWritesThatItNamesToBeSaved`, `TestANamelessConditionGoesByItsBasis`, and `spec/conditions.txt`. A test that asserted the old outcome is gone.

**Cost.** An edit on top of any rejected write to its row is `changed`, and is retried after that write.
