# 941. The end of a page has a field of its own

**The problem.** A client ended a page with the filter `a <= x and (a is not x or id <= y)`. If Levada cannot order the key as Postgres does, as with `inet`, a range of it is refused,
so nodes, devices and the backend each recognised that shape and let it pass. An app's own filter of the same shape then found 10.0.0.10 below 10.0.0.8.

**The decision.** A query has `through`, a cursor like `after`. A node turns it into the same conditions as before, once its values are bound, so plans are as they were.
The device and the backend recognise nothing. It can be a list, because a page of a list that already has an end must still match its declaration.
Declarations are matched after spelling `through` as the old filter, so either form of a query fits either form of a declaration.

| for the last release's clients | outcome |
|---|---|
| Stop recognising the shape | Not built. Their second page would be refused for any key of `inet`, or of text with no chosen order, although its answer was right. |
| A new number of the protocol in the hello | Not built. Parsed queries are shared by their text, and would each need the number too. |
| Seek the shape only in a query whose root lacks `through` | Chosen. The TypeScript client adds an empty one if a filter could be mistaken. The Go client, which sends the app's JSON as it is, refuses such a filter itself. |

A client of `ee4c080f` and a new one paged alike through 11 rows with an `inet` key on a new node: sorted and not, declared and not.
A third party's client that sends the shape with no `through` is taken for an old one. The recogniser can go when those clients need no longer be served.

**Cost.** 341 lines added and 175 deleted, with tests and documents. New clients need new nodes for their pages.
