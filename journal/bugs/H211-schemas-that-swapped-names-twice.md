# H211. A mutator saw a table as empty when two schemas swapped names in several of its runs

**How it showed.** In one transaction, a job filled `next.price`, swapped the names of the schemas `live` and `next`, and emptied the old table. When that hit two or three runs of one write, `count(*)` of a table that always had 3 rows was saved as 0.

**Found by.** A tester of the fixes. The fixes of H61 and H161 caused it. The developer who fixed it found the same after an error of Postgres's, and when the schemas swap and swap back within one run.

**Cause.** A repeated run locks the tables for which it was repeated, and the check then passed over their names. But `ALTER SCHEMA RENAME` waits for no lock on a table, so a name could lead to the other table.

**Fix.** In `packages/server/src/rewrites.ts`, a held table is passed over only if it has the name by which the snapshot knows it. An error takes the snapshot with it, so a repeated run notes the id, name, file and columns of its suspects at its start.
A swap that has been undone looks like a `GRANT` on both schemas. So a table or view also counts as altered if its schema has changed, and so has another that has a table of the same name.

**What lost.** Counting every change of a held table's schema is simpler, but a repeated `GRANT USAGE` would then starve every mutator.

**Test.** `packages/server/test/repeated-jobs.test.ts`.

**Cost.** One more round trip in a run that is repeated for a table. A job that swaps schemas during every run holds the write up: [W163](W163-a-job-that-keeps-changing-two-schemas.md).

**A cost that a tester measured (H222).** Each commit plans the further subqueries, so a trivial mutator takes 5.1 to 5.5 ms of Postgres's CPU time. It took 4.3 to 4.5 ms before this fix, and 2.5 to 2.8 ms before H61's.
Leaving them out of a first run gave 4.3 to 4.9 ms. We did not keep that, since it makes two checks of one.
