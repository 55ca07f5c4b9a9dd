# OPS3. A rename between a restore and levada resume was not followed

**Found by.** An independent tester of the operator's procedures.

**How it showed.** Older apps' queries were refused, and their queued writes rejected, with no way to bring the name back.

**Cause.** A restore renumbers columns, and only a column with the same name in the same place was followed.

**Fix.** Columns are matched by their places if the restore made the table, and a table is known by its primary key's name ([3100](../3100-when-a-name-passes-on-ask.md)).

**Tests.** `TestQueuedWritesKeepTheirColumnsThroughADumpAndItsRestore`.

**What failed.** The key's name was not enough, since Rails renames that too ([RVB6](RVB6-rails-renames-the-key-too.md)).
