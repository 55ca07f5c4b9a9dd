# U4. A transaction_timeout stopped all sync at one large commit

**Found by.** The review of b9051ec.

**How it showed.** On Postgres 17, with the timeout set for the database, each stream was ended while it decoded the same commit.

**Cause.** Only a copy's workers lifted that timeout. It cannot be among the settings that a session starts with, since Postgres 15 and 16 refuse its name.

**Fix.** Every connection of `internal/upstream` lifts it after connecting.

**Test.** `TestNoSessionHasTheDatabasesTransactionTimeout`.

**Cost.** One more round trip for each connection, from Postgres 17.
