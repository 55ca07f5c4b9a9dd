# FD1. After text became JSON, a whole-row save parsed a JSON string

**Found by.** An independent tester of the fix of RP9, which caused it. It was never released.

**How it showed.** An older app read the JSON string `"42"`, and saved or copied its row. Postgres then had the number 42.

**Cause.** The client read the value by the replica's type, but labelled it with the app's. So the node converted it a second time.

**Fix.** Where the two types differ, a table notes a fingerprint of each value that it hands out. A write of such a value has the replica's type, even if its row has since changed or gone. One write can now name several types for a column.

**Tests.** "a JSON string that an older app has read stays one" in packages/client/test/retyped.test.ts.

**Cost.** One number for each distinct value that is read of such a column, until the replica is replaced.

**A sibling.** A prefetched row's value, or one kept from an earlier run, still had the app's type. Such a row now has a mark with the type, which travels in a snapshot and through `{ ...row }`. A value that the written row already holds counts as read too.
The test is "a JSON string stays one if another client has read it".

**What is left.** A value that the app made itself counts as read if it equals one that was. A bare string that this replica neither handed out nor holds in that row is the app's own text: nothing could tell it from one that a user typed.
