# FF5. A copy of a pending row was saved with a former default

**Found by.** An independent tester of the fixes to devices.

**How it showed.** A default became "private". An offline device inserted a row and then copies of it, and the copies were stored as "public".

**Cause.** The fix of [N2](N2-an-offline-row-saved-a-former-default.md) looked at no insert, and found the pending row by the written key, which a copy does not have.

**Fix.** A table keeps the latest default that a pending row has shown in each column. A whole row that may be new, and that repeats one, waits for that row's insert. It is rejected as `default_changed` if the default is out of date.

**Tests.** "a copy of a pending row has no former default" in packages/client/test/changed-defaults.test.ts.

**Cost.** A new row that the app spelled out in full is equal to a copy. So it too waits a round trip behind a pending row that shows the same default, and is rejected if that default has changed or is now computed.

**What is left.** Values that the app copies into a row that Postgres already has, or into a mutator's argument without a key, count as its own choice.
