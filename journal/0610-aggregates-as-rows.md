# Aggregates as rows of a table that Postgres does not have

An app could not show "1,204 open issues" without syncing 1,204 rows. We wanted counts, sums, averages, minima and maxima that are at the same version as every other
query, respect read rules, move with pending writes, and cost the same to keep for a million rows as for a hundred.

## How an answer travels

It travels as a row of the table `levada.aggregates`. Patches, digests, reference counts, records, storage, tabs and both kinds of resume then need no code for it.
The table takes the id 0, which on a node is the ledger's and so was free on the wire. No schema lists it, so no schema's id changed, and a client without aggregates sees no difference.

The row needs a key that the node and the client can both work out. We weighed three on paper, and built only the last.

- **The query's id** differs between clients, so no two could share the row or its view.
- **A hash of the canonical form** would share most. But the form has the read rules in it, which the client never sees, and the TypeScript client would need the whole canonicalizer.
- **A hash of the query's bytes as they were sent.** All users of one app send the same bytes, so they share. The price is that a list with a count is not shared between
  users whose params differ only for some other relation.

Hashing bytes failed once, in the first random run: Go's JSON escapes `<` and `>` on a real socket, and the simulated socket did not. The Go client now hashes the escaped text.

## What a node keeps

If a row's own columns decide whether it counts, which is the usual case once gates have turned a rule into a test, the node keeps nothing for each row. A change takes
the old row out of the total and puts the new one in. If a subquery decides, the old verdict would need the snapshot before the tick, which the operators' contract does not give.
There the total keeps the keys of the rows that it has counted.

Reusing the list operator, with its rows hidden, would have been the least code. But a list keeps a sorted slice, so a change costs time in proportion to its length.

A lookup without an order may give a row twice, when it changes its path or reads a union. A list sorts such repeats away, but a count has nothing to sort. So a lookup now says
when it begins again, and the total starts over. Only a union needs a set of keys, and only while it is read. Bugs planted in either step passed 600 random cases, whose tables are
mostly too small for a lookup to change its path, so `TestARowThatALookupGivesAgainIsCountedOnce` has 30,000 rows.

A **capped count** keeps a lower bound, read up to twice the cap. Changes move the bound as they would the count, and the rows are read again only if it falls below the cap.
A **min or max** keeps its best values with their multiplicities: 32 at first, and one for every 256 rows once those have run out. So emptying a queue from its head costs at most
about 256 reads for each change on average. An index on the column would make each refill a seek. We did not build that, since a grouped min would need one seek for each group, NULL's included.

## Pending writes

The client shows the node's answer, plus the aggregate of its rows with the pending writes, minus the aggregate of the same rows without them. A write stops being pending in the patch that has
its effect on the node's answer, so it cannot be counted twice. One case needed care: a write can be settled by a patch that moves no row at all, as when a trigger deletes another row
and the count stays the same. So a total that had a guess in it is computed again after every patch.

## A count of 0 sends nothing

At first every aggregate had a row, even at 0, so that a client could tell "none" from "not answered yet" by the row alone. That passed all the tests, and it was a leak. When a gate rules
a query out, as in "I am not a member of project 7", the query has no view and so no row. The presence of a 0 thus told a user the gate's answer, which comes from rows that they may not read.
Now the rows depend only on readable rows, and the client goes by the query's state. It cannot just count the rows that it holds, because for `not exists` those can suggest more than there are.

## The client's size

As methods of the builder, such as `q.issue.count()`, aggregates took the client with React from 34.0 KB gzipped to 35.7 KB, over its bound of 35. As functions in an import of their own,
it is 34.5 KB, and an app without aggregates does not load them.

## Measured

One node with a million rows, on a shared machine with a load of about 100, one run each, from the TypeScript client's `fetch` to its answer:

| | ms | bytes in the patch |
|---|---|---|
| count | 119 | 41 |
| count in five groups | 144 | 127 |
| sum | 91 | 55 |
| max | 280 | 46 |
| count capped at 100 | 11 | 39 |
| count with a `not exists` for each row | 1,010 | 41 |

The last misses the aim of 1 s: it makes a million lookups, and keeps a million keys. The cost of a change is counted and not timed, and is the same for 100 rows as for 30,000.

## Not done

An aggregate whose condition names the user never uses a common view, since it has no entries to keep mentions with. Each such user has a view of their own.
