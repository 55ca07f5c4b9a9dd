# UPG7. A copy that was renamed before it had a note lost its name

**Found by.** An independent tester of releases.

**How it showed.** While a new epoch was beginning, a copy replaced `job` and was then renamed to `task`. When another table was later listed as `job`, nobody was asked, and a queued write overwrote one of its rows.

**Cause.** The epoch held the table's note, and waited for the migration, which therefore left its note to a tailer. By then the copy had another name, and nothing said that it had been `job`.

**Fix.** A migration that leaves a copy without a note files the original's names under the copy's OID, where a table that has left its name is looked up.

**Tests.** `TestACopyThatIsRenamedBeforeItsNoteKeepsItsFormerName`.

**Cost.** None.
