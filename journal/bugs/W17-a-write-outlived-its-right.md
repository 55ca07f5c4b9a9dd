# W17. A write was saved after its right had been revoked

**Found by.** The review of b9051ec.

**How it showed.** Two owners each deleted the other's membership at once, and in 80 of 200 teams both writes were saved. A post with a slow commit was saved a second after its author's membership had gone.

**Cause.** A rule's subqueries locked nothing.

**Fix.** An operation's first check locks the rows that an `exists` finds (`internal/write/granted.go`). A row that names the user is locked `FOR NO KEY UPDATE`, and any other `FOR KEY SHARE`, as by a foreign key.
If the rule holds in the snapshot but a lock finds its row gone, the write runs again, so a membership that is deleted and inserted again rejects nothing.

`FOR SHARE` on every row would be shorter, and was not taken. Two comments whose trigger counts them in their post would both share that row and then both wait to update it.
And Postgres grants a shared lock past a waiting update, so a user's overlapping writes could put off its own revocation for ever.

**Tests.** `TestOfTwoUsersWhoTakeEachOthersRightOneSucceeds` and `TestARevocationAndAWriteWaitForEachOther`.

**Cost.** A row lock for each granting row. One user's writes that rely on the same membership take turns, also from several devices, and wait while the app changes that row. A revocation waits for the write that is under way.
Two users who take each other's right at the same moment wait for each other for half a second, until one gives way.

**What it left** was [W40](W40-a-ban-stops-no-write-under-way.md), whose fix also judges the rules again at the end of the write.

A row that names the user in either of two columns, as a chat does, was at first kept only from being deleted. An `or` now counts if each of its parts names the user (`TestAChangeOfARowThatNamesTheUserInEitherColumnStopsAWrite`).

**What it broke** is [W70](W70-a-nested-rule-timed-out.md) and [W71](W71-an-owners-write-stalls-with-another.md).
