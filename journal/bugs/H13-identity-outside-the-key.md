# H13. A row with an identity column outside its key could not be saved back

**How it showed.** With `number int GENERATED ALWAYS AS IDENTITY` beside a uuid key, `update("issue", { ...row, title })` was rejected, in a client and in a mutator.

**Found by.** A tester of the clients.

**Cause.** Postgres refuses any assignment to such a column, even of the value that it has. Levada's schema knew only that the column has a sequence.

**Fix.** The schema marks it as `Numbered`. The node treats it as it does a generated column: an update may name it with the value that it has, and does not assign it. `levada generate` writes `generated: true`, so TypeScript leaves it out on both sides.

**Tests.** `TestARowWithAnIdentityOutsideItsKeyCanBeSavedBack`, and the second of `packages/server/test/whole-rows.test.ts`.

**Cost.** A further field in a table's shape and in the schema. An app with such a column must run `levada generate` again for its mutators.
