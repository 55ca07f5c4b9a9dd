# 2661. An outside check of assertions, comparisons and subtotals

Somebody who wrote none of them tried [asserted lists](2620-a-node-asserts-a-list.md), [comparisons of two columns](2621-comparing-two-columns.md) and [subtotals](2640-subtotals.md), with the TypeScript client on three nodes.

## Method

An invoicing app had projects, jobs, invoices, lines and tags. Each round drew its queries, and rules through a parent, a grandparent, a role, a list in the token, a ban and an owner, with one hidden column.
Values included NULL, NaN, the infinities and the ends of `bigint`. A judge that shares no code with Levada wrote the same queries and rules as SQL.

Six clients had overlapping queries. Two were tabs of one SQLite file, and one was built from `cfea3f0c`. For pending writes, the judge made them in a transaction and rolled it back.
Some waited behind a locked row, so that commits arrived and queries opened while they were pending. Later rounds also ordered by a relation.

| in 72 rounds | |
|---|--:|
| complete answers compared, with nothing pending | 140,214 |
| the same, for the client of `cfea3f0c` | 21,210 |
| complete answers compared while writes were pending | 39,326 |
| rows on devices that were checked against the rules | 3,913 |
| reloads; commits of 1,600 or 6,000 rows; kills; migrations; new rules | 135; 24; 8; 10; 5 |

Fixed cases covered 26 pairs of columns in queries and in `tx.read`, declared queries, a write rule, `levada explain`, eight types of key, and temporary ids.
Seven aggregates, six of them over 60,000 invoices, went through changes of access, the limit of 32,768 subtotals, a kill, a new column type and a truncate.
A list of 20 jobs behind 60,000 billed ones cost the device 40 rows, and 20 of a tag's 60,020 jobs cost 61.

## Finds

| | outcome |
|---|---|
| A count at its cap ignored a pending delete. It showed 5 as `complete`, where Postgres then had 4. This is older than subtotals. | It is now `partial`. Nine further rounds with more capped counts found nothing. |
| "Tags all of whose jobs are billed", with a limit of 1, was refused with the advice to lower the limit. The cost is the evidence for the listed row. | The advice was rewritten, and the limits say so. |
| A range over two collations advised listing "both or neither" under `byte_order`, when neither was listed. | The advice was rewritten. |
| `levada explain` knows the names of the demo's queries, but not of the app's declared ones. | Not changed. |

Another 113 differences were the judge's own: it compared an average of integers, which is a double, with all of Postgres's digits.

## The checkers

The checker's split into packages lost no condition, number or message, by a count of its tokens. Only its test of imports moved, to `internal/layers_test.go`. The other changes were read.
Two faults were planted in the node: one left out some assertions, and one asserted rows that fail. The lab reported 495 and 4,139 violations, and none without a fault.

Promises 5 and 11 are checked as strictly as before. One case of promise 13 is not: a pending write deletes a witness that was never sent, and a `complete` list still omits the row.
The evidence used to make the checker demand that row. Now only the clients' random tests judge it, as [the checker's page](../lab/check/README.md) says.

## Not tried

A browser and IndexedDB, the Go client, a new token on an open socket, a restore, and Levada's order of text beyond the fixed pairs.
Leaks were sought in answers and among a device's rows, but not in frames or in timing. A pending write that changes its own user's access was not held to an answer.
