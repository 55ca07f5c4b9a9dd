# CK1. `levada resume` failed once a table had left the configuration

**Found by.** The black-box check, in the first run of its scene `lacking`.

**How it showed.** After a restore, the command said "null values cannot be formatted as an SQL identifier", and all writes went on waiting. It took a file without a table that the database had synced in its last epoch, whether an earlier `levada apply` or this very command removed that table. `--migrated` failed likewise.

**Cause.** Such a table keeps its note, with no entry, until the next epoch. Renewing the seal leaves out those notes, but only after `levada.seal_of` has formatted their names.

**Fix.** That function gives such a note a row without a name, which each caller leaves out. The upgrade of an installation without a seal had the same fault.

**Tests.** `TestResumeTakesAFileThatLacksAFormerTable`.

**Cost.** None.
