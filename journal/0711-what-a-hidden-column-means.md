# 711. What a hidden column means, and where a row is cut into pieces

[710](0710-column-families-or-any-set.md) chose column families. This entry has the decisions within that design (`d76816a`). Only the chosen options were built.

## A query that filters or orders by a hidden column

"Everybody sees the staff, but only their own salary." What should `order by salary` or `sum(salary)` then give?

| option | outcome |
|---|---|
| Refuse the query, as for a `secret` column | Safe, but the payroll clerk, who may see every salary, could not sort by it. A rule can still ask for this, by listing the column under `secret` too. |
| The column reads as NULL where it is hidden | This is masking, as other databases do it. But an index on the column no longer gives the order, since the masked rows belong at its end, and each test would need the rule inside it. |
| **The query has only the rows in which the user may read the column** | Chosen. It is what SQL gives if the family is a table of its own, with row-level security, and is joined in. |

The node simply adds the family's rule to the table's. A hidden cell is then in the position of a hidden row, for which the planner, the budgets and the tests already exist. That includes the weakness: [time can tell](../docs/security.md#what-timing-can-tell)
something of both. A family that a query only shows is a left join instead, and the row lacks those columns.

In TypeScript a hidden column is `undefined`, and not `null`. Apps send whole rows back in updates, where `undefined` leaves a column as it is, and `null` would erase a salary that the user never saw.

Whether a query *uses* a family goes by the query as it is written, and not as it is simplified. `salary > 5 or true` uses the salary. The client must come to the same conclusion, and it does not simplify.

## Where a row is cut

Our first plan was to cut each row when it is decoded, so that a family is a table of its own in the log and the copy. We dropped it on paper. A rule or an index that names columns of two families would need a join. Postgres leaves an unchanged long value out of an
update, so the tailer could not fill in its piece. And a change of families would have every node copy the table again.

So the copy has whole rows, and a view cuts a row as it keeps it. A list keeps the base family. Each other family that it shows is a relation from the row to itself, with the family's rule as its condition. That reuses all that makes rules cheap: the list of staff is one
shared view, and each user's own salary is a personal part. A list that sorts or joins by another family keeps those cells too, sends nothing itself, and has a relation for each piece.

A piece keeps its table's id, and gets one more cell at the end of its key. An id for each family would have needed allocating across migrations. This way a change of families is an ordinary new revision of the table.

The pieces share their row's version, which has a cost. A client that resumes by keys is sent a body again if only the title changed while it was away. It can also tell that something changed in a row, although that was a hidden cell.

## Leaks that we found by reading

- **The budget.** A list counted the bytes of each row as it read it from the copy, so a refusal would have told the length of a hidden cell. It now counts what it keeps.
- **An update may name a column that it cannot change,** if the value is the one that the row has. That confirms a guess, so it now needs the family's rule as well as the table's.
- **A rename.** The rules name columns, so after `RENAME salary TO pay` the column would be in the base family, for all to read. The table is closed instead, until rules that fit are applied.
- **A search by words names several columns,** where every other test names one. It was written at the same time, and the first merge of the two counted only one column as used.

## Tests

`TestRandomFamilies` draws families, rules for them, choices of columns, and migrations that divide a table anew. It compares every replica piece by piece with a reference, and answers with Postgres. 8,000 cases passed at the first attempt, so it found no bug.

`TestHiddenCellsChangeNothing` runs the twin databases of [671](0671-twins-in-the-simulation.md) with rules that hide only columns. It catches the leak of a cell's length, planted again, at seed 623. **It also found a real leak,** at seed 858, in code that serves hidden rows too.
A hidden cell decided how a query was split, and so whether a refusal was sent with a commit's rows or in a patch ahead of them. Only in the first case were the user's bytes counted anew. So the next query that was over two budgets got the message of one or of the other.
The bytes are now counted anew in both cases, and otherwise after a number of patches that the split cannot change. Of 6,000 seeds, one still fails, 1858, for hidden rows and hidden cells alike. It is the case that
[we do not promise](../spec/promises.md#what-is-not-promised): a row that changes in the very commit that takes away its user's access counts against a budget for that tick.

The lab's checker knows pieces too, and catches three [planted bugs](../lab/README.md#mutants) on three seeds each. A workload with families had no violation under [mixed faults](runs/families-films-mixed.json)
or [migrations](runs/families-films-migrate.json), with twelve TypeScript clients among the Go ones. Both ran on a busy shared machine, and missed bounds on time. In the first, the lab's own drill that empties a list could not name the rows of a divided table; `201b2e1` mends that.
