# SPA2. A guessed version was another user's (partly open)

**Found by.** An independent tester of the repairs to conditions.

**How it showed.** A mutator guessed `version + 1`, and did nothing on the backend, since Bob had finished the job. The next edit expected Bob's version, and replaced his report. A write without a condition that raises the version does the same.

**Cause.** The value was equal and the named write was saved. Nothing said that this write had made the value.

**Fix.** If a pending write has changed an integer without a condition on it, a later condition on that integer also compares the columns that its write replaces ([3600](../3600-when-a-version-vouches-for-nothing.md)).

**What stays.** Timestamps are left out, since a guess's `updated_at` never equals the backend's, and every such edit would be rejected. A copy is covered only while the write is pending: afterwards the stale row would reject forms that were opened on what the mutator really did. Postgres could tell exactly if it noted what each write found, but it does not know which rows a mutator changes.

**Tests.** Two cases in `spec/conditions.txt`. `spa2.known.ts` is expected to fail.

**Cost.** Such an edit is also rejected if the integer is no version, and a column that it sets has changed meanwhile, even by that mutator.
