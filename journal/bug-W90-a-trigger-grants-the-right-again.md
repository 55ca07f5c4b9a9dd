# W90. A trigger can give a write the right that was just revoked (open)

**How it shows.** A trigger adds a post's author to the post's team, unless the author is a member. A member posts, and the membership is deleted after the rule was tested and before the trigger runs.
The trigger inserts it again, the write's [last judgement](bug-W40-a-ban-stops-no-write-under-way.md) finds that row, and the write is saved. `TestAWriteCannotOutliveItsRightThroughATriggerThatGrantsItAgain` shows it.

**Cause.** Since [W71](bug-W71-an-owners-write-stalls-with-another.md), a write locks the rows that grant it only at its end. Its operations show whether they grant the right anew, and it then locks them at once. Its triggers do not show that.

**What was weighed.**

- Locking at once in every write is W71's deadlock, for each app whose trigger counts in a parent row.
- So is running again, with locks, each write whose granting row is its own at the end. A row's `xmin` does not tell one that a trigger has counted in from one that it has made.
- `FOR KEY SHARE` at once would stop only deletions, and a user's overlapping writes could then put off the revocation for ever.

**Meanwhile,** let such a trigger do nothing for a user whom the rule admits only as a member, or revoke with a ban that a `not exists` finds.
