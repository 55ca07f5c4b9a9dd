# GRD7. A mutator with U+0000 in a guessed table's name was tried for ever

**Found by.** An independent tester of guards.

**How it showed.** The backend answered 503 at each try, and `levada status` blamed it.

**Cause.** The client's names of tables go into the ticket, and `levada.report` reads those as `jsonb`. A failure of Levada's own statement never counts against a write.

**Fix.** The node rejects a mutator that has such a name, as `bad_write`. That includes any name beyond ASCII that the schema does not know, since the database's encoding may lack it.

**Tests.** `TestAMutatorWithATableThatPostgresCannotNameIsRejectedAtOnce`.

**Cost.** None.
