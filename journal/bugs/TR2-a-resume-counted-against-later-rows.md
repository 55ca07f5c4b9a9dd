# TR2. A resume counted against rows that were made after it

**Found by.** An independent tester of the operator's tools.

**How it showed.** A client of `ba107268` queued an edit of a row from after `levada resume`. Once the app was updated, the edit was rejected as `missing_id`.

**Cause.** That client stored no line, so its basis names only a run and a version. Every cut of that run counted, and so did a new installation's.

**Fix.** Such a cut records its run, and the next epoch records where it began. Later versions are not beyond the cut.

**Tests.** `TestADeviceWithoutALineIsBeyondNoCutThatCameBeforeItsVersion`.

**Cost.** See [1630](../1630-a-cut-that-lost-nothing.md).
