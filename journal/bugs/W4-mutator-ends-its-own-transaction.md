# W4. A mutator's COMMIT or ROLLBACK ended the write's transaction

**Found by.** The review of b9051ec.

**How it showed.** A helper sent `COMMIT` through `sql`, and the mutator then refused: half of the write was saved, and reported as saved. After a `ROLLBACK`, later statements committed by themselves.

**Cause.** `sql` passed any text on, and `poolOf` knew only the three plainest spellings.

**Fix.** Both now go one way. The text is split into statements as psql does it (`script.ts`), and each is judged by its first words, without comments. `BEGIN` and `COMMIT` do nothing, and `ROLLBACK` and `PREPARE TRANSACTION` reject the write.
Each other statement goes by the extended protocol, which takes only one, so Postgres refuses a text that was split wrongly. Inside a transaction block, a procedure cannot commit.

**Test.** `script.test.ts`, and "through sql" and "through pool" in `atomicity.test.ts`.

**Cost.** A text of several statements takes a round trip for each. With `pg` 8.11, which cannot be told to use the extended protocol, only the splitting guards the transaction.

**A missing semicolon.** At first, whatever followed `BEGIN` or `COMMIT` up to the next semicolon was dropped with it. So `BEGIN INSERT …; COMMIT` was reported saved without its row, where Postgres gives a syntax error.
Now only a statement that has no further words is left out, and Postgres refuses the others.
