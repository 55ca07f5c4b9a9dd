# 2841. A list is chosen by totals

## The problem

"The ten customers who were billed most, with their names" could not be asked. An app had to fetch a sum for every customer and sort on the device, and past the budget's rows that was refused.
[2620](2620-a-node-asserts-a-list.md) and [2622](2622-an-order-by-a-relation.md) had given a node a way to say which rows a list has, and to keep a list in an order that no index has.

## The decision

**A total is one more column of a list's rank.** `order`, the cursors and the new `having` name it as `billed.sum`. The list is asserted, and a listed row's total is its evidence, in the row that any aggregate is sent in. So the protocol gained no message.
For groups, the field `top` is a small query of the aggregate's answer, and the node sends only the groups that it keeps.

- **The node keeps a total for every candidate,** which is the operator *measure*. A changed bill moves one total, and the customer is ranked again as if a witness had changed.
- **A refill reads no bills.** It ranks all candidates again from those totals, and pays for that with further spare rows, as any ranked list does.
- **Top groups are two heaps,** of those shown and the rest, so a change costs a logarithm and there is no refill.
- **The rules are applied to the total's rows** before anything is ranked, as for any subquery. A twin test changes only hidden rows and columns, and asserts that no frame differs.

| option | why not |
|---|---|
| Keep only the totals of the window, and read another's bills when one of them changes | A change would cost the customer's bills, and each refill all bills. |
| Keep all candidates sorted, as for groups | An entry holds its row and its evidence. A total is a few dozen bytes. |
| Allow totals in `where` | They could then stand under an `or` or an `exists`, which decide by witnesses. A field of its own keeps the tests of rows routable. |
| Write it as top groups with a relation to the customer | It would lack customers with no bills, and could not filter or break ties by a customer's columns. |

**On a device,** a pending write moves a listed row's total at once, and the list is sorted again. The device has no total for a row that is not listed, unless it holds all children or the row [is new](2840-what-can-refer-to-a-new-row.md). A write that could bring such a row in makes the answer `partial`.

## What it costs

Units of work for the same 1,500 commits, in which 300 of the best customers fall out of the top ten (`internal/ivm/costs_test.go`):

| | 2,000 bills | 20,000 bills |
|---|--:|--:|
| list by a total, 400 customers | 98,100 | 98,100 |
| list by a total, a customer for each bill | 188,280 | 165,484 |
| top groups, 400 customers | 4,188 | 4,188 |
| top groups, a customer for each bill | 4,188 | 4,150 |

The list's figure is amortised: about 512 rows for each row that leaves. A first draft of the test went from 400 to 4,000 customers, and gave 98,100 and 206,842. A short list is below that ceiling, so the cost does rise until it is reached.

## What went wrong on the way

- The random cases found that a query with a computed column, which is parsed again for each time zone, gave its rank's columns new types each time. Its compilation was then never reused. The same held for an order by a relation.

## What is left

- Users whose rules give them different bills each have their own totals for a list. Top groups at a query's root share subtotals.
- The lab's checker judges what nodes send, and what a client shows without pending writes. With those, it checks a list's rows but not their choice. `testdata/asserted.json` and both clients' random tests cover that.
