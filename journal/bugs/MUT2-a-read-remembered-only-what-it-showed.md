# MUT2. Two users both took one job, if the mutator read it with `select`

**Found by.** An independent tester of writes.

**How it showed.** 100 saved writes took 25 jobs, at `read committed`.

**Cause.** A write compared its row with the cells that the read had shown. A column that the query only tested was not among them.

**Fix.** A read remembers each row's `xmin`. An upsert also runs again if its row is younger than a count or an `exists` over its table, whose answer has since changed. A role that has only some columns of a table cannot see `xmin`: the first such read fails, and from then on that backend asks before it reads.

**What failed.** Comparing `xmin` with the read's snapshot would need no column, but a snapshot does not list subtransactions.

**Tests.** packages/server/test/reads.test.ts. Its case of a change to a column that was not read now expects a second run.

**Cost.** A change of any column of a row now runs the mutator again, once, with that row locked.
