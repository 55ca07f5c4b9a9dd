# Every column syncs

**Problem.** 15 of 35 common column types could not be synced, nor could generated columns. One such column stopped the node until all the others were listed,
so the Pagila sample schema, with its `tsvector`, did not start.

## Types that we do not know

The replication stream was binary. Postgres can print any value, but we can read the binary form only of types that we know, and `pgoutput` has one form for all columns of a stream.

| option | outcome |
|---|---|
| Write a binary decoder for each further type. | Not built. It never covers an extension's types. |
| Always stream text. | Built first, and wrong. A `numeric[]` that is small in binary can print as over 1 GB, which Postgres cannot send, so a value that used to hide one column now ended the epoch. The test of [531](0531-a-value-too-long-to-sync.md) caught it. |
| **Stream text only if some synced column needs it.** | Chosen. A schema that worked before runs exactly as before. When a migration adds the first such column, the tailer reconnects once. |

The price is two decoders that must agree, also on which values are too long, since two tailers may use different forms for a while. So an array is measured by its elements and not by either form,
and a test compares both decoders and the SQL at the boundary. Copies and fills stay binary, and ask for the text of single columns.

One transaction of a million rows, in three alternating runs on a busy shared machine (`BenchmarkLargeTransaction`):

| | binary: seconds | tailer's CPU seconds | text: seconds | tailer's CPU seconds |
|---|---|---|---|---|
| 2 columns | 4.5, 4.7, 6.9 | 0.6, 1.5, 4.2 | 3.7, 5.5, 5.3 | 0.7, 2.1, 1.9 |
| 10 columns | 8.8, 6.1, 8.2 | 1.4, 2.3, 5.7 | 6.0, 7.2, 9.2 | 1.7, 4.5, 8.0 |

The elapsed times cannot be told apart through that noise. On the wide rows, text took 1.2 to 2 times the tailer's processor time in each pair.

**Equality** is offered only where equal values always print alike (`inet`, `macaddr`, `ltree` and a few more), and for `interval`, whose order is simple arithmetic. A client cannot parse every spelling that
Postgres can, so a literal that is not in the printed form is refused. Comparing it as it stands would silently miss rows.

## Generated columns

Before version 18, Postgres leaves generated columns out of the stream.

| option | outcome |
|---|---|
| Evaluate the expression on nodes. | Not built. It can call any immutable function, such as `to_tsvector`. |
| Have the tailer select the value after each change. | Not built. The row may have changed again by then, so the value would be of another version. |
| **A row trigger writes the values into the WAL, in the same transaction.** | Chosen. The tailer turns that message into a second update, and nodes only show whole transactions. |

An insert of 20,000 rows took 46 to 53 µs a row with the trigger, and 3 to 4 µs without (`BenchmarkGeneratedColumn`, three runs). That is little beside a commit, and much for a bulk load, so `exclude` removes the trigger.
Any role can write a message to the WAL, so the trigger's messages carry a secret prefix. If the trigger is disabled or dropped, the columns are hidden and filled again, as after a migration.

A generated column opens a way around write rules: a rule that reads `free`, which is computed from `rate`, would be steered by a client that writes `rate`. The columns that it is computed from are therefore protected as the column itself is.
