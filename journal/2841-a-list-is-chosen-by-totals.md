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

Through the TypeScript client, with Ledgerwick's tables, rules and five queries, on one node with nine cores and one run. The small company has 2,000 orders and 80 customers, and the large one a million orders, nearly as many invoices, and 40,000 customers.
An accountant may read all of those, and a seller one in 200. Times are in ms, from `watch` to `complete`. A change takes the first row out of the list, and is the median of 21, from before its statement until it shows.

| | rows held | small: open | change | large: open | a second accountant | a seller | change |
|---|--:|--:|--:|--:|--:|--:|--:|
| top ten customers by amount billed | 30 | 17 | 14 | 936 | 5 | 643 | 26 |
| top ten sellers, as groups | 10 | 6 | 13 | 422 | 3 | 167 | 25 |
| 20 orders without an invoice | 40 | 13 | 13 | 5 | 2 | 150 | 25 |
| 20 invoices with `residual < total` | 20 | 5 | 13 | 3 | 4 | 4 | 25 |
| 20 orders by their customer's name ([2842](2842-walking-a-relation.md)) | 41 | 5 | 19 | 2 | 1 | 27 | 18 |

The first two read a million invoices once, at under a microsecond each. The top customers' next page reads them again, in 918 ms. The seller has no order without an invoice, so that list looks at all 5,000.
A change shows after 25 ms in four lists of the large company, whatever it costs them, and after 13 in the small one. We did not find out why.

## What went wrong on the way

- The random cases found that a query with a computed column, which is parsed again for each time zone, gave its rank's columns new types each time. Its compilation was then never reused. The same held for an order by a relation.

## What is left

- Users whose rules give them different bills each have their own totals for a list. Top groups at a query's root share subtotals.
- The lab's checker judges what nodes send, and what a client shows without pending writes. With those, it checks a list's rows but not their choice. `testdata/asserted.json` and both clients' random tests cover that.
