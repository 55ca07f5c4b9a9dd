# ADM2. After a restore and a migration, an unlisted column was synced

**Found by.** An independent tester of restores.

**How it showed.** On a fresh server the table got its former OID, and the gap of a dropped column closed. After `ADD COLUMN` and `levada resume`, every client got `password_hash`.

**Cause.** `levada.follow` went by numbers whenever the OID was the same and the names differed. It had its own guess at a restore, beside the record of names, which knew of it.

**Fix.** Both use `levada.successors`. After a restore, a place is enough to keep a column hidden, but to stay synced its name must have been synced too.

**Tests.** `TestARestoreThatGivesATableItsFormerOIDMovesNoName`.

**Cost.** In a table without a list, a column that is renamed between a restore and `levada resume` waits to be named.
