# O162. After a rollback, a closed table was served under the later rules

**How it showed.** A release dropped `person.password` and began to sync `person`. The backup from before was restored, which closed that table. The nodes were then rolled back to the last release with no `levada apply`, and every user could read the passwords.

**Found by.** A tester of the fix of [O140](O140-later-rules-over-a-backup.md), which caused it.

**Cause.** A table that only the later configuration had was stored with its rules and the mark `closed`. The last release ignores that mark.

**Fix.** Such a table is stored without rules, so no release lets anybody read or write it. Its declared queries stay, so that they are still refused as `migrating`, and not as unknown.

**Test.** `TestATableThatTheBackupDidNotSyncIsStoredWithoutItsRules`. The case was also run with the real last release.

**Cost.** None for this release. The last release shows that table as empty. It serves the other closed tables under their stored rules, so apply the right file before you go back to it.
