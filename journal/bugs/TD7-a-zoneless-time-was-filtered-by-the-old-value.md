# TD7. A time with no offset was filtered by the old value

**Found by.** An independent tester of the clients.

**How it showed.** A todo that had just been given a date stayed in `due is null` until the write was saved.

**Cause.** The value is absent while it is pending, and its placeholder was the column's last value.

**Fix.** In both clients the placeholder is the given time, read as UTC.

**Tests.** "a pending time with no offset is filtered as that time in UTC" in packages/client/test/changed-defaults.test.ts, and `TestATimeWithNoOffsetIsAbsentWhileItsWriteIsPending`.

**Cost.** None. The placeholder is off by the database's offset from UTC.
