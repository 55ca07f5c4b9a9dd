# Migrations in the random test

Recipes, common views, crowds, migrations, a second tailer and a new file format all came within two hours. Each had tests of its
own. A reader who had written none of them looked for what goes wrong where they meet.

Reading found no wrong row. But it showed that the random test, which mixes everything else, had one schema for life. Former hubs, held
groups and moves had met seats, records, resumes and crashes only in a few scripted tests.

**How to migrate under a reference that has one schema.** Teaching the reference, the SQL and the generator about changing columns would
have touched every file. Instead a migration changes only the rules, or what no query names: one extra column of a table, which is added, dropped or
renamed; an index; or the table's being served at all. A rule can be tied to the extra column, so that losing that breaks it. The reference
then needs only the rules of each version. A quarter of the seeds migrate (`e471f96`). Migrations are drawn last, so the other seeds are as they were.

## What it found

| | how | mended |
|---|---|---|
| A write that ran after a migration's commit, and before its node had heard of it, was rejected for good if a rule named the changed column. A moment later it would have waited. | reading | `2b92667`: what Postgres cannot run is rejected only once the node has caught up |
| A former hub sent deletes for a table that had just gone, to a group that no longer needed it and so was not held. The client took the patch for a bad one, and resynced. | 3 of 3,423 migrating seeds | `b82b352` |
| A rewrite that a second migration overtook gave up its run twice. A merge that claimed the run in between crashed the node. | small limits, below | `33a21ad` |
| The lab excused a long wait in full if the client's known queries never needed the row, though that shows only that it had asked wrongly. | reading | `617d8e1`: SQL must find the row needed at the patch |

**Small limits.** Coverage showed that the cases are too small for some paths: deferred attachments, debtors, bursts, large ticks in crowds, and
the store's flushes and merges. So one build had those limits set to a handful, and also added indexes, whose building depends on the clock. The
crash came within half a minute. After the fix it passed 8,000 seeds, all migrating. (Two of those first failed as stuck: I had also made a debtor's wait
longer than the test's patience. They pass with a shorter one.) That build is not kept, since its seeds do not replay.

**Breaking it on purpose.** Of 14 changes to signatures, recipes, seats, the sieve, the former's cells, moves, holds and the arena's counts, 13 failed within
1,100 seeds. The other removed one of two filters that do the same. Three of the 13 needed over 850, which is more than `make test` runs.

**The long run.** At `33a21ad`, 100,000 fresh seeds (from 7,000,000) passed: 2.3 million patches, 48,000 of them from former hubs, and
128,593 answers that Postgres confirmed, from one seed in 20.

## What is still not covered

- The random test has its own small copy of `engine/migrate.go`, and no fill. Those have only scripted tests and the fault `migrate`.
- Its users' `sub` is always an integer.
- A node that is cut off from the log, but not from Postgres, checks writes against its old rules for as long as that lasts.
