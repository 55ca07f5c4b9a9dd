# Q24. A `bpchar` with no length loses its trailing spaces when it is saved back (open)

**How it shows.** A column of the type `bpchar`, with no length, holds `'ab  '`. A client reads `'ab'`, and if it writes that back, the spaces are gone. `char(n)` is not affected, since Postgres pads it again.

**Cause.** Postgres ignores trailing spaces when it compares such values. Levada gets the same answers by leaving the spaces out of the cell.

**Why it is open.** A cell that kept them would make this one more type whose equal values are spelled differently, in every evaluator, and would refuse groups and aggregates' joins on it.
Syncing it as plain printed text would refuse all its tests. We built neither. `TestSavingABpcharBackKeepsItsTrailingSpaces` shows the bug.
