# FM8. A failed read of keys never paused

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** Under a `temp_file_limit`, an unsynced table of a million rows was scanned 14 times in 20 idle seconds, for a column generated as `lower(email)`.

**Cause.** A regression. Only a read that succeeded set the pause, and every generated unique column counted as computed.

**Fix.** A failed read pauses too. A generated column counts only if one of its sources has a default.

**Tests.** `TestAReadOfKeysThatFailsIsNotBegunAgainAtOnce`.

**Cost.** While a read keeps failing, the log says so, and rows are judged by their age.
