# N7. An identity that Levada had set broke the app's deletes after a migration

**Found by.** The review of b9051ec.

**How it showed.** Prisma gave a many-to-many table a primary key and dropped its unique index. From then on Postgres refused its deletes, also after `levada uninstall` if the app had a publication of its own.

**Cause.** That index was the replica identity, and Postgres does not go back to the primary key when it is dropped.

**Fix.** That of [U11](U11-table-with-a-unique-key-stayed-hidden.md). Each identity that Levada sets is listed in `levada.identified`, and `levada uninstall` puts those back,
unless the app has chosen another since (`TestUninstallingLeavesAnIdentityThatTheAppChoseLater`).

**Test.** `TestAJunctionThatGainsAKeyStillTakesDeletes`, `TestANewPartitionOfATableWithoutAPrimaryKeyIsGivenAnIdentity`.

**Cost.** As for U11.
