# TD10. Reading a pending value gave it the column's new type

**Found by.** An independent tester of the clients.

**How it showed.** After `timestamp` became `timestamptz`, an older app's time was rejected. Its next save of the whole row stored that time, an hour off.

**Cause.** Every value that a table handed out counted as read from Postgres, also the app's own in a pending row.

**Fix.** A pending value that a node would not convert keeps the app's type. It is still shown, since the app may be ahead of its replica and not behind.

**Tests.** "an older app can save a whole row that it has read since a time got a zone" in packages/client/test/retyped.test.ts.

**Cost.** None.
