# 2860. A pending value fits its column

## The problem

A device showed a pending value as it was written. Postgres stores `1.005` in a `numeric(9,2)` as `1.01`, and `23:59:59.7` in a `timestamptz(0)` as the next day. So a filter, a sum or a day's bucket said `complete`, and changed when the write was saved.
The same held for the types that are synced as text: a pending `5` in a `money` column failed the test `= '$5.00'`. No test had found these, since the random cases write values that their columns keep.

## The decision

**A device rounds where it can know the result, and otherwise says `partial`.**

- A column in the schema has a `scale` or a `length`, which follow from its typmod, or from its domain's. Both clients apply those to written values and to constant defaults. `testdata/fitted.json` has the cases, and Postgres is the judge of each.
- A new value that is synced as text still shows as it was written. Any query that tests, sorts or joins by its column is `partial` until the write is saved.

| option | why not |
|---|---|
| `partial` for a value that has too many decimals | It needs the scale too. A price with tax has such decimals as a rule, so every total would flicker. |
| The scale in the column's type | A change of type gives a table a new revision, so widening a price would send each device its rows again. |
| A check of each type's spelling on the device | Go has those for seventeen types. TypeScript would need them all, to spare a few rare queries a moment of `partial`. |
| Doubting only the queries whose other tests the row passes | A later pending write can make it pass those. |

Go read a missing typmod as 0, which is also that of `timestamp(0)`. The notes in Postgres have always told the two apart, so an upgrade reads the columns from there again.

## What is left

A trigger can change any value, and no device can tell.
