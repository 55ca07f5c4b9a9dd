# G43. If Postgres logged parameters, upserts were rejected while a key was replaced

**How it showed.** With `log_parameter_max_length_on_error = 200`, about one upsert in a hundred was rejected as `bad_write` while migrations dropped and added the primary key.

**Found by.** A tester of the fixes of G1 to G7.

**Cause.** The node takes an error that has a context for a trigger's. That setting gives a context to every error of a statement with parameters.

**Fix.** The sessions of writes set it to 0, as any role may.

**Test.** `TestAnUpsertWaitsForItsKeyAlsoIfPostgresLogsParameters`, which has the rejection without the fix.

**Cost.** Postgres's log does not show the parameters of a client's failed write.
