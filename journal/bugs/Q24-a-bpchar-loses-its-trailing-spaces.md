# Q24. A `bpchar` with no length lost its trailing spaces when it was saved

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A column of the type `bpchar`, with no length, held `'ab  '`. A client read `'ab'`, and if it wrote that back, the spaces were gone. So were those of any new value that it wrote. `char(n)` is not affected, since Postgres pads it again.

**Cause.** Postgres ignores trailing spaces when it compares such values. Levada gets the same answers by leaving the spaces out of the cell, and a write stored the cell.

**Fix.** An update keeps a stored value that reads as the given one ([Q3](Q3-saving-a-row-changed-its-json.md)), now also in an array. A write takes its value as text, so the spaces that it is given are stored. Both hold for mutators too.

**Tests.** `TestSavingABpcharBackKeepsItsTrailingSpaces`, `TestABpcharKeyFindsItsRowWithAnyTrailingSpaces`, and `round-trip.test.ts`.

**Cost.** The value is still read as `column::text` gives it, like `char(n)`. So one write cannot change `'ab  '` to `'ab'`, which Postgres holds equal.
A cell that kept the spaces would make this one more type whose equal values are spelled differently, and would refuse groups on it and joins with `char(n)`.

**Later.** Cells do now keep the spaces, at that cost, because [a copy of a row lacked them](Q50-a-copy-of-a-row-is-respelled.md).
