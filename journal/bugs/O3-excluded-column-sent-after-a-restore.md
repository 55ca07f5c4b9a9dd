# O3. A restore without the schema `levada` sent an excluded column under its old name

**How it showed.** `password` was renamed to `password_hash`, and was excluded under each name in turn. A dump from before the rename was restored, and clients were sent `password`.

**Found by.** A tester of the operator's tools.

**Cause.** The tailer stored the last tables and rules in fresh notes. Those knew no former shape, so an excluded name that was missing was only a warning.

**Fix.** The new notes begin with what the last ones knew: which columns were synced, and which were withheld under other names. A restored table is then treated as one that a migration has dropped and made again. While it lacks an excluded name, only the columns that were synced before are synced.

Refusing to install, as a first start does, lost: one table would stop all sync.

**Test.** `TestARestoreWithoutTheSchemaLevadaSyncsNoExcludedColumnUnderItsOldName`.

**Cost.** Such a table's other old columns stay unsynced too, until `exclude` is corrected. A column that has since been dropped and taken out of `exclude` is a new column to the rules in force, and is synced if a restore brings it back.
