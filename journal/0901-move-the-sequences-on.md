# Nodes remember the highest ids, and move the sequences past them

Replaced by [2041](2041-resume-skips-ids.md).

## The problem

A restore, or a failover that loses commits, puts sequences back. A device may have queued "delete row 7", and row 7 is now somebody else's (H62, H143).
Clients guarded only rows that they had inserted themselves. Postgres cannot know the lost ids, so something outside it must.

## Options

Only the last was built. The others failed on paper.

| where the highest id comes from | why not |
|---|---|
| A fixed jump, such as a million | It is a guess, and uses up an `int4`. |
| The highest key in a node's copy | It misses rows that were deleted since, and after a crash the copy on disk is behind what was shown. |
| Reading the sequences every few seconds | It misses the last seconds, which are just what a failover loses. |
| A ceiling that is stored ahead, as a lease | Every crash would move the sequences by the lease. |
| **Each node watches the rows that it applies** | Chosen. |

## The design

For each synced column with a sequence, a node keeps the highest value that it has seen. It appends a raised mark to a file beside its copy before it applies
the commit: one `write` for a batch, and an `fsync` within a second. At the start of each run it also reads the sequences, which covers rows that came and went before its copy.

Before any new copy, a node moves the sequences past its marks, unless Postgres's start time and the ledger's number are both as they were. It writes nothing until it has that copy.
The first plan was to move them at every new epoch. But an app may restart a sequence on purpose, and an upgrade of Levada should not undo that.

- **`setval` can move a sequence back**, if the app draws from it between the test and the call. So up to 100,000 values are drawn with `nextval`, and only a longer way is jumped.
- **Not every value is the sequence's.** Clients make ids from 2^40, and apps have rows such as 2147483647. A value that is more than halfway from the mark to the end of the range is ignored.

## What is left

- The app can insert before a node has moved the sequences. `levada resume` waits for one node, and says when.
- Each node fences only its own writes. A node with an empty or older folder can take writes before one that knows more has come back.
- A power cut of every node loses up to a second of marks.
- Sequences that cycle are left alone, and so are those that only a trigger draws from.
