# TR1. An old resume led back to a former primary

**Found by.** An independent tester of the operator's tools.

**How it showed.** `levada resume` had been run on A after its backup. The backup was recovered on B, and Levada saved a write there. When A came back, Levada returned to it, and the write was gone.

**Cause.** An earlier timeline was accepted if its last resume was later than the later timeline's ([1330](../1330-never-going-back-to-a-former-primary.md)). That assumed that the later timeline has inherited every resume from before the move. A recovered backup has not.

**Fix** (internal/pg/pghosts/line.go). A process notes when it came to a timeline, by that server's clock, and a node keeps that in its folder. Only a later resume leads back. An earlier release's note gets its time at the first connection to that timeline.

**Test.** `TestOnlyAResumeSinceTheMoveLeadsBackToAFormerPrimary`.

**Cost.** Two servers' clocks are compared. If the old primary's is behind, a resume within that lag after the move must be repeated. If it is ahead, a resume within that lead before the move still counts.

**Turned down.** Carrying the old primary's last resume over to the new timeline needs no clock, but misses each process that was stopped or is new, and has every connection read a table that a restore may have locked.
Having the tailer write the time into the new primary compares the same clocks, and leaves out the processes that connected before it wrote.
