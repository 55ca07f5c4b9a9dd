# O401. A replay of the migrations withheld a column that had been renamed

**How it showed.** A column was renamed while a list of `columns` left it out. The list went, and the column was synced. Then the table was dropped and its migrations were run again. The column was no longer synced, and nothing said so.

**Found by.** A tester, who attacked the fix of [U121](U121-a-backup-without-rules.md). No release had this bug.

**Cause.** `levada.unlisted` went by name, so the old name counted as dropped. The first migration brought that name back, and the column stayed withheld through its rename.

**Fix.** A name is not noted as dropped if the same table still has a column of that number.

**Test.** The case "it was only renamed" of `TestOnlyAColumnThatWasUnlistedAndDroppedIsWithheldFromAnotherTable`.

**Cost.** An unlisted column that is renamed and then dropped is remembered only by its last name. A restore in place from before the rename syncs it, as in the last release. That is part of U121.
