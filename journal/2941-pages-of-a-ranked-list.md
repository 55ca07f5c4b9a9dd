# 2941. The pages of a ranked list

[2841](2841-a-list-is-chosen-by-totals.md) and [2842](2842-walking-a-relation.md) left two costs that grow with the table, and not with the answer.

## Each page read every total again

"The next ten customers by amount billed" is another view, so it read a million invoices again, in 918 ms.

**A new view now borrows the totals of a view that its client has open,** if both add up the same rows and the lender is current at that tick. Lending takes constant time under the lock.
The lent totals then never change: the borrower copies those that it asks for, and the lender copies all at its next repair. A page still ranks every candidate, but reads none of their rows.
With 100 customers and 20,000 bills, the second page takes under 200 reads, where it took over 20,000. We did not time a million again.

| option | why not |
|---|---|
| Keep the totals in a shared view, as subtotals are | That would add up all bills, even for a list of ten customers. The first page would pay. |
| Borrow from any client | The time of an answer would tell what others have open. |
| Copy under the lock | We estimate 6 ms for 40,000 totals. |

Totals whose rows are filtered by a subquery are not lent, since their routes would have to go along. A rule that a gate answers, such as "I am in the company", leaves none.

## An order that starts with the list's own columns

"By status, then date, then the customer's name" read all rows. So did any list that only a total filters. The walk of 2842 now has a second form, which reads the list's own rows in that order, and stops at the end of a tie once it has a page.
It takes turns with the plain way as before, and serves a relation's list too. The view needs no further routes, since no related row can move a row out of its tie. A page costs 199 units of work at 4,000 rows and at 40,000.

## What is left

A relation's list that starts with a related column, and the first page of a descending order without `"nulls last"`, still read all rows. The NULLs come first there, and a row is one if its related row is missing or hidden.
A foreign key would rule out the missing ones, but a superuser can break one unseen, and the answer must not rest on that.
