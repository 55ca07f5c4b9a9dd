# What else a node kept for each user

After [subtotals](2640-subtotals.md), we listed each plan's views and bytes on eight example workloads. None had a query whose private views took much real memory.
So we gave Tollgarth's users six harder queries under its rules: a preload without a limit, an unread count, a capped count, two lists of 100 and 200 rows, one of them with a sum for each row,
and a count of documents that are "open, mine, or shared with me".

These are single runs with 1,300 clients at scale 0.4, on a busy machine. About 60 KB a client is the node's fixed memory at that size.

| after | KB a client | live heap, MB |
|---|--:|--:|
| subtotals | 355 | 246 |
| no keys under "shared with me" (71 MB), and counts that rest (about 35 MB) | 218 | 114 |
| a list without a limit as a union | 203 | 102 |

## A list without a limit is a union

A common view serves only the users whom its rows do not mention, and a list of all a firm's open tasks mentions nearly everybody. So 749 of 1,300 users each had all its rows.

Without a limit, such a list is the union of the rows that anybody may read and of those that the user's access adds (`query/compile/union.go`). A query could already have two parts whose rows overlap,
so this needed only the compiler. The private views of that query went from 74 to 2 KB a client, counted as if no row were shared, and their repairs from 23,000 to 100 reads a second.

The second list is not "all but the first". That would need a negated rule, which no index serves. It has the rule's branches that name the user, so it starts from the user's own grants.

A list is not split if it has a personal relation, which would need a third part, or if a ban takes rows away.

## What is left

- **A list with a limit** is private for each user whom a row near its top mentions. It costs about 30 bytes a row. The top of a union is not the union of the tops.
- **A total with the user's own mark on each row,** such as an unread count, keeps nothing. But each user's view reads all the rows when it opens, and hears of every change.
  We weighed "the shared total, less my marks". A diligent reader has as many marks as there are rows, so it gains little where it matters.
- **A count of the rows that have any child at all** keeps its keys, if no equality narrows the children.
- **Subtotals that nobody shares** cost a view more than before. In Wardlight, a patient's chart with a count of visits is one: 1.8 KB a client.
