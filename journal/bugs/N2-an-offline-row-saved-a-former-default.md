# N2. An offline row is saved with a former default (open)

**Found by.** An independent reader of the limits, which admitted it.

**How it shows.** A default becomes "private". An offline device inserts a row and saves it whole, and it is stored as "public".

**Cause.** A pending row shows the defaults that the device knows, and a write sends every field.

**What failed.** We left out of a whole pending row each value that only repeated its shown default. But `{ ...row }` and `{ ...row, audience: "public" }` are equal objects, so that also dropped
values that the app had set ([FC1](FC1-a-spelled-out-default-was-not-sent.md)), and was undone. It also missed rows that were passed to a mutator.
A pending row that showed no defaults would be sound, but changes the types of every app ([956](../956-a-second-look-at-pending-values-hints-and-users.md)).

**Test.** packages/client/test/n2.known.ts, which is expected to fail.
