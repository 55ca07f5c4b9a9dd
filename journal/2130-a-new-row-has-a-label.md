# A mutator's new row has a label

## The problem

A mutator runs on the device, and later on the app's backend. If it inserts a row with a serial key, the device shows that row under a temporary id, and the user may edit or delete it offline. The backend must then say which of *its* new rows that id stands for.
The two runs can read different data, so they can insert other rows, or the same in another order.

We matched the rows by similarity ([1311](1311-matching-temporary-ids.md)), and let numbers and times differ, since "the next free number" differs in ordinary use. But a payment for another bill also differs only in numbers and times.
In the test, the user deleted a payment of 10, and Postgres deleted one of 500. No rule on values can tell the two cases apart. Only the app knows.

## The options

| option | verdict |
|---|---|
| Demand equal values. | Safe, but a row with a number or a time from the backend loses every edit that was queued behind it. It remains the rule for rows without labels. |
| Follow which values the mutator copied from what it read. | Built earlier, and undone: `bill.amount + 1` makes another row, and `last.number + 1` the same one. |
| **The app labels each such insert.** | Chosen. Equal table and label mean the same row. In the tests, the other bill's payment survives, and a row with another number keeps its edit. |

The types ask for the label, and a repeated one throws. If the device has more rows in a table than the backend, none matches: it could otherwise try a thousand labels against one row that its user may not read.
A replay on the device now finds each row's id as it inserts it. It used to run up to three times to put the ids in their places.

## Ids inside labels

The natural label is an id, and ids differ between the runs.

- **A parent from the same call** is sent as its place in the list of guessed rows. The matcher puts in that row's real id, so a child matches only if its parent has.
- **Another pending write's row** has a temporary id. Our first thought was to treat it like one in the arguments. But such a write is rejected if that row is, and "pay all bills" must still run when one pending bill is refused.
  So the id is stored in base 36, where the outbox does not see it. The write waits for that row's outcome. If the row is saved, the id is spelled out and replaced as any other, with its basis. If not, the label matches nothing.

## Other backends, and upgrades

A backend in another language reports `[table, id, label]`, and `levada.match_ids` does the matching. The device's labels come in the ticket, in hexadecimal, so that no label can make that function fail. It strips the backend's labels, which may be ids of hidden rows.

| device | backend | a temporary id stands for |
|---|---|---|
| earlier, or a queue that it stored | new `@levada/server` | a row with all the same values |
| earlier, or its queue | another language | the row in the same position, if the counts agree and the device had read nothing. That backend's contract said so. A table's only row is no longer believed after a read. |
| new | earlier `@levada/server`, or one that reports no labels | no row |

For the last line, a guessed row is now a list and not an object. The earlier matcher finds no table in it, and matches nothing, behind any node.
We considered sending values too, so that it would match equal rows. It passes over a column that one side lacks, and a parent that has no match, so it could still have picked another row.

**The cost.** Wherever no row is found, the mutator is saved, and a later write by that id is rejected as `missing_id` and kept on the device. That includes an edit that an earlier release queued behind a row with a number from the backend.
