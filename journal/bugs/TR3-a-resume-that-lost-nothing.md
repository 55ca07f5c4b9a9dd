# TR3. A resume that lost nothing had good writes rejected (open in part)

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `pg_upgrade` or a bare `levada resume`, a queued mutator was rejected as `missing_id`, because its quantity had since become an unsynced row's id.

**Cause.** Every resume made a dump's cut, which all earlier versions were beyond.

**Fix.** If the files are the same, no table was replaced and no sequence was set back, the cut spares the versions that this database has delivered.

**Tests.** `TestAResumeThatLosesNothingDoubtsNoID`. `TestAResumeDoubtsTheIDsOfARestoreThatLeftTheSealWhole` guards the other side.

**Cost.** See [1630](../1630-a-cut-that-lost-nothing.md).

**What is left.** A sequence that the app has set back, or a table that it has swapped, leaves the same record as a restore. The next resume then spares no version, for any table. Sparing each table by itself would narrow that, and was not tried.
`TestAResumeDoubtsNoIDAfterTheAppHasSetAnotherSequenceBack` shows it, and is expected to fail.
