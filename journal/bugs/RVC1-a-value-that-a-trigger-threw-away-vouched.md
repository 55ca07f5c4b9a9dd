# RVC1. A value that a trigger threw away hid another user's change

**Found by.** An independent tester of conditions and files.

**How it showed.** Offline, Ann ticked a job off and gave `updated_at`, which a trigger overrides. Her next edit had `updated_at` as its condition, and replaced the report that Bob had saved meanwhile.

**Cause.** A write that gave a column started its trail anew, whatever it had found there. That is right if the stored value comes from the given one, as with `lower()`, and wrong if the trigger builds on the old row.

**Fix.** Postgres cannot tell those two apart. So an update vouches for a column only if it stored the given value, or had the column in its condition. Otherwise the trail has what it found, like any write that gave nothing.

**What failed.** The model had missed this, since it takes a write that sets a column to have seen all earlier changes of it. The full remedy is for a condition to carry the confirmed value beneath its pending writes, which needs a field in the protocol and both clients.

**Tests.** Three cases in `spec/conditions.txt`, which both clients run. The model has the new rule.

**Cost.** A condition on a value that a trigger has tidied is `changed` while the edit that gave it is pending, unless that edit had the column in its own condition. One shared case had relied on that, and now has such a condition; its former shape is the open bug RVC5. Each conditional write beside a trigger now leaves a trail.
