# N2. An offline row was saved with a former default

Replaced by [2131](../2131-a-pending-row-shows-only-what-was-given.md).

**Found by.** An independent reader of the limits, which admitted it.

**How it showed.** A default became "private". An offline device inserted a row and saved it whole, and it was stored as "public".

**Cause.** A pending row shows the defaults that the device knows, and a write sends every field.

**Fix.** `{ ...row }` and `{ ...row, audience: "public" }` are equal objects, so the value may be neither written nor dropped. A write that has a whole pending row, as some query gave it, now says which defaults it repeats, and waits for that row's insert.
If such a value is then neither the column's default nor the row's own, the write is rejected as `default_changed`. The same holds for a row in a mutator's arguments. An object with fewer fields is the app's own choice, and is sent as it is.

**Tests.** "a whole row that was saved offline brings back no former default" in packages/client/test/changed-defaults.test.ts.

**Cost.** Such a write waits one round trip, as one that uses a temporary id does. A queue of 500 inserts, each followed by such a write, drained in 5.8 s and not 0.2 s, in one run on a busy machine.
After a change of the default it is rejected, also if the app meant that value.
A row that the app keeps until its insert is saved, and then writes whole, overwrites as any old copy of a row does.

**What failed.** We first left such values out of the write. That also dropped values that the app had set ([FC1](FC1-a-spelled-out-default-was-not-sent.md)), and was undone.
A pending row that showed no defaults would be sound, but changes the types of every app ([956](../0956-a-second-look-at-pending-values-hints-and-users.md)).
