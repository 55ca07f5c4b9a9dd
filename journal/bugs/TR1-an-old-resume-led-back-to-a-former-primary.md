# TR1. An old resume led back to a former primary

**Found by.** An independent tester of the operator's tools.

**How it showed.** `levada resume` had been run on A after its backup. The backup was recovered on B, and Levada saved a write there. When A came back, Levada returned to it, and the write was gone.

**Cause.** An earlier timeline was accepted if its last resume was later than the later timeline's ([1330](../1330-never-going-back-to-a-former-primary.md)). That assumed that the later timeline has inherited every resume from before the move. A recovered backup has not.

**Fix** (internal/pg/pghosts/line.go). A process notes when it came to a timeline, by that server's clock and by its own, and a node keeps that in its folder. A resume leads back only if it is later by the servers' clocks, and also younger than the move. An earlier release's note counts from its file's time.

**Tests.** `TestOnlyAResumeSinceTheMoveLeadsBackToAFormerPrimary`, `TestAFormerPrimarysWrongClockMakesNoEarlierResumeCount` and `TestAnEarlierReleasesTimelineCountsFromWhenItWasNoted`.

**Cost.** If the old primary's clock is behind, a resume within that lag after the move must be repeated.

**What failed.** The servers' clocks alone let an earlier resume count if the old primary's was ahead. Ages alone would do so if its machine had been paused.

**Turned down.** Carrying the old primary's last resume over to the new timeline needs no clock, but misses each process that was stopped or is new, and has every connection read a table that a restore may have locked.
Having the tailer write the time into the new primary compares the same clocks, and leaves out the processes that connected before it wrote.
