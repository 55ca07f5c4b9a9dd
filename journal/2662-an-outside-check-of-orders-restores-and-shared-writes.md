# 2662. An outside check of orders by a relation, restores and shared transactions

Somebody who wrote none of them tried these on real nodes, with the TypeScript client and a judge that asks Postgres. The scripts were not kept.

## [An order by a relation](2622-an-order-by-a-relation.md)

Random lists of jobs had limits, cursors and pages, and sorted by their customer's name or by a guarded column. Customers were missing, hidden, renamed and NULL, and access came and went.
Writes to both tables were pending, offline or behind a socket that kept them back while commits arrived. The judge made them in a transaction, and rolled it back.

| a pending new customer has | complete answers without pending writes | with them | wrong |
|---|--:|--:|--:|
| a key that jobs may already refer to | 3,216 | 1,863 | 11, all with pending writes |
| a fresh key | 3,888 | 2,147 | 0 |

No order told of a hidden row or column, and no frame had a hidden customer's name.

**The find is [NR1](2840-what-can-refer-to-a-new-row.md).** Both clients take it that nothing in Postgres refers to a row that only a pending insert has (`isNew`). Only a foreign key makes that true.
It is not peculiar to the order: `related` and `exists` are wrong in the same way, in Go too, until the insert is saved.

| mend | why it is not made yet |
|---|---|
| Drop the assumption, or keep it only for temporary ids. | A new row with a uuid would make every answer that shows its relations `partial`, under a foreign key too. |
| Keep it only for joins that a validated foreign key backs. | That is exact, but a client does not know which those are. The node would have to say. |

## [Restores](2040-the-operator-says-when-a-restore-begins.md)

A row write and a mutator waited in a `BEFORE`, `AFTER` or deferred trigger, or for a table with a foreign key. The table that those used was dropped and restored without a pause, and other rows took the lost ids.
All 16 writes waited for `levada resume`, and were then held. Half of the dumps had `--no-comments`.

Four more were let go between `DROP TABLE ... CASCADE` and the restore. They were saved without their foreign key, and so came to refer to the new rows. That is [the stated limit](../spec/standbys.md#limits-of-restores) of a restore's first steps, which `levada pause` avoids.

Five devices then made 615 writes, most [by temporary ids](2600-a-lost-id-is-asked-about-again.md), across 14 runs of `pg_restore --clean`. Each took one of the five latest dumps at random, so it could undo an earlier restore. Six had no pause, six had `--no-comments`, and ids were not skipped.
246 writes were saved and 369 held. None reached another row, was applied twice, or stayed unsettled.

## [Shared transactions](2543-rejected-writes-dissolved-the-groups.md)

In four runs, 24 to 64 clients made 43,942 row writes, plain mutators and Drizzle mutators. Some were slow, met locks or had to be rejected. Nodes were killed 57 times, 52 of them while writes were unsettled.
Every saved write was in Postgres once and in its client's order, no rejected one was there, and every outcome was the expected one. By `xmin`, 1,415 row writes shared a transaction with another client's, and 467 mutators shared one with their own client's.

## Not tried

Mutators of different clients in one transaction, which never came about; killing the backend or Postgres; an order by a relation inside a nested list, or across a reload; the Go client, but for NR1.
