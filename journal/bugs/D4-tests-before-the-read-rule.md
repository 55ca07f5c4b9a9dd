# D4. Postgres could run a mutator's test on a hidden row

**Found by.** An independent review of the design.

**How it showed.** By reading. A test that fails on a row would tell that the row exists. Time zones had done so.

**Cause.** The tests and the read rule were joined by a plain `AND`.

**Fix.** Every test that does more than compare stored columns is inside `CASE WHEN rule`.

**Tests.** packages/server/test/hidden-rows.test.ts.

**Cost.** As under row-level security, an index cannot serve a pattern or a search in a read as the user. `tx.trusted.read` is as before.
