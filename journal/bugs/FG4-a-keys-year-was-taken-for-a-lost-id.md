# FG4. A key's year was taken for a lost id

**Found by.** An independent tester of restores.

**How it showed.** A restore lost the values 2021 to 2040 of a sequence. Queued edits of the backup's rows, such as `INV-2027-2011`, were rejected.

**Cause.** Since [TP4](TP4-numeric-and-text-keys.md), every number in a text key counted as an id.

**Fix.** `levada.ids_in_sql` compares up to 200 keys. Among those of one form, a place whose numbers vary less than another's is not the sequence's, since a sequence gives each row another. Row operations and mutators share that test.

**Tests.** The cases "year first" and "year last" of `TestABackupKnowsItsIDsWhateverHappensToItsRows`. `TestAQueuedMutatorReachesNoNewRowByAKeyOfSeveralNumbers` shows that a lost key is still refused.

**Cost.** If those keys have fewer than two of the write's form, all its numbers still count.

**Since.** Text keys are no longer parsed: see [1500](../1500-a-backup-lists-its-computed-keys.md).
