# APP3. A guessed version passed for a repeated one

**Found by.** An independent tester of apps.

**How it showed.** The replica had Bob's version 2, and the app did not. It gave `version + 1`, and its next conditional edit replaced Bob's report.

**Cause.** The client marked the 2 as only repeating what it had synced, and the trail took such a value as not given.

**Fix.** The trail no longer relies on that mark: any given value that is not stored is a guess. Each condition on pending writes has the confirmed value that the app saw ([3320](../3320-what-lay-beneath-a-condition.md)), which lets a true repeat pass.

**Tests.** `TestAGuessThatOnlyTheReplicaHasSeenHidesNoChange`.

**Cost.** Such a condition sends its short values twice.
