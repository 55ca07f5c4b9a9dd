# FV1. A computed key is given again after a restore

**Found by.** An independent tester of the fixes to restores. For keys that a default computes, the fix of FR2 has caused it.

**How it showed.** With `10000 + nextval('s')`, the last lost key was 10007 and the next was 10003. Keys from a trigger or a function were given again before that fix too. Queued deletes of those ids were still rejected.

**Cause.** Such a key does not show its sequence's value, and a node samples the sequence only when it catches up.

**Why FR2's fix stays.** Without it, such a restore can make nearly all of the app's inserts fail.

**What failed.** [Sampling the sequence while rows come](../1741-sampling-computed-keys.md) was built and undone. It moved other sequences too far (FX1), missed new tables (FX3), and at best left the last second's keys.

**Verdict.** [A plain backend does the same](../../lab/plain/computed-key.sh).
