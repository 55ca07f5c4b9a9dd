# 2842. Walking a relation

## The problem

A list [in the order of a relation](2622-an-order-by-a-relation.md) read all its matching rows when it opened, and again for each page. For a million orders by their customer's name, that took 2.3 s each time.
Walking the customers by name, and then the orders of each, can stop after a page. 2622 left that out because it loses when few customers have an order that the list wants.

## The decision

**Both ways take turns, each with twice the work of its last, until one is done** (`internal/ivm/access/walk.go`). The list's own way goes first, with 2,048 units against the walk's 512, and gives up at once if a count shows that it cannot finish.
So a small list is read as before, and a walk that loses adds at most about as much again.

| option | why not |
|---|---|
| Choose by counts | They do not tell where in the order the list's rows lie. One company's customers may all come last. |
| Always walk | A seller's 5,000 orders would cost a walk through everybody's. |
| Have a list's pages share what the first has read | It does nothing for the first page. |

- **A walk cannot find the rows whose value is NULL,** since they may have no related row, or a hidden one. It is not tried while those come first and the cursors allow them. If they come last and it reaches them, the list is read in full.
- **After a walk the view hears of every row of the related table** that passes its rule's equalities, as a long list did already. Any of them might move to the front.

## What it gains

A million orders and 40,000 customers, through the TypeScript client, in ms. Each is one run.

| | before | after |
|---|--:|--:|
| the first 20 | 2,296 | 2 |
| the next 20 | 2,299 | 3 |
| a seller's first 20, of 5,000 | 18 | 27 |

Opening a page costs 223 units of work at 4,000 jobs and at 40,000 (`TestAPageInTheOrderOfARelationCostsItsRowsToOpen`). It was 2,429 while the list's own way began without a count.

## What is left

A relation's own list, an order that starts with the list's own column or a computed one, and an order by a total are still read in full. So is the first page of a descending order, unless it says `"nulls last"`.
