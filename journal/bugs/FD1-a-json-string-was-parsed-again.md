# FD1. After text became JSON, a whole-row save parsed a JSON string

**Found by.** An independent tester of the fix of RP9, which caused it. It was never released.

**How it showed.** An older app read the JSON string `"42"`, and saved or copied its row. Postgres then had the number 42.

**Cause.** The client read the value by the replica's type, but labelled it with the app's. So the node converted it a second time.

**Fix.** Where the two types differ, a table notes a fingerprint of each value that it hands out. A write of such a value has the replica's type, even if its row has since changed or gone. One write can now name several types for a column.

**Tests.** "a JSON string that an older app has read stays one" in packages/client/test/retyped.test.ts.

**Cost.** One number for each distinct value that is read of such a column, until the replica is replaced.

**What is left.** A value that the app made itself counts as read if it equals one that was. A value that this replica never handed out has the app's type, as when the app kept it from an earlier run.
