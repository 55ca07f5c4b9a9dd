# FF5. A copy of a pending row was saved with a former default

Replaced by [2131](../2131-a-pending-row-shows-only-what-was-given.md).

**Found by.** An independent tester of the fixes to devices.

**How it showed.** A default became "private". An offline device inserted a row and then copies of it, and the copies were stored as "public".

**Cause.** The fix of [N2](N2-an-offline-row-saved-a-former-default.md) looked at no insert, and found the pending row by the written key, which a copy does not have.

**Fix.** A table keeps the latest default that a pending row has shown in each column. A whole row that may be new, and that repeats one, waits for that row's insert. It is rejected as `default_changed` if the default is out of date.

**Tests.** "a copy of a pending row has no former default" in packages/client/test/changed-defaults.test.ts.

**Cost.** A new row that the app spelled out in full is equal to a copy. So it too waits a round trip behind a pending row that shows the same default, and is rejected if that default has changed or is now computed.

**A mutator's argument without a key** was passed over. Every object in the arguments now counts as a possible new row. The test is "a mutator's argument without a key brings back no former default".

**What is left.** A value that the app copies into a row that Postgres already has, or without the rest of its row, counts as its own choice. packages/client/test/ff5.known.ts shows it.

A string or a number does not say where it was read. So `{...pending, id: old.id}` can equal `{...old, audience: "public"}`, field for field, and the second is an edit that the user chose.
To reject the first we would have to reject the second, which an existing test forbids. A symbol on each pending row would follow a spread, but neither a clone nor a single field, and symbols have broken serializers before ([Q70](Q70-a-snapshot-could-not-be-serialized.md)).
