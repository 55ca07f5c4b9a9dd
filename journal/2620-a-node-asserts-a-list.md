# 2620. A node asserts a list

## The problem

A client computes each answer from its replica, which also has the rows of its other queries. So the node sent two proofs for a list: that the listed rows pass, and that the others do not.
The second is as long as the rows that the list passes over. In an invoicing app, "the 20 newest jobs without an invoice" sent 48,040 rows. Past 50,000 it was refused, with advice that could not help.
A many-to-many relation with a limit sent all of its junction rows, since no operator could keep a list in another table's order ([PD5](bugs/PD5-a-many-to-many-relation-ignores-its-limit.md)).

## The design

**The node sends the first proof, and the keys of the listed rows in the place of the second.** Each key is one small row of the table that carries aggregates ([610](0610-aggregates-as-rows.md)). So patches, digests, resuming and storage need nothing new, and a row that enters or leaves costs one more row.

The listed rows keep their evidence, so the device can still judge and sort them itself, with its pending writes. The assertion only takes rows away. That is what lets it serve other forms:

| form | a listed row brings | the assertion stands for |
|---|---|---|
| a negated `exists` | its witnesses | a witness against each row passed over |
| a many-to-many relation | its junction rows | the same, if it has such a filter |
| [an order by a to-one relation](2622-an-order-by-a-relation.md) | the related row | the related row of every other candidate, which would sort as NULL without it |
| an order, filter or limit by an aggregate (not built) | its aggregate's row | the aggregate of every other candidate, which would count as 0 |

**The client asks in the query,** with `"assert": true` on each list. It does so for a list that has an end, and a junction or a negated `exists`. An older client does not ask, and gets the evidence as before.

**Pending writes.** Without any, a list has just its asserted rows. With some, it may need others: a new row, or the next after a delete. So the device first finds the *denied* rows among its confirmed ones. Those seem to pass, and lie within the list, yet are not asserted: exactly the rows whose evidence was left out.
It leaves those out, and judges all others as it always has. The existing rules for `partial` then need three additions:

- A write to a subquery's row that the device lacks may remove a witness that was never sent.
- A denied row whose subquery has changed may pass now.
- A row beyond a junction that moves forward may be linked to the parent by a junction row that was never sent.

**A ranked list** is the node's side of the many-to-many relation. The junction gets an `exists` for the far side, and is sorted by the row which that finds. The `exists` operator already hears of the far side's changes, and follows them back, so no routing is new.
An order by a to-one relation is the same operator, with an outer join.

**Spare rows are earned.** A window keeps one more spare row for each 512 rows that a refill has read, up to 4,096.

## What it gains

Rows on the device, for a list of 20:

| | before | now |
|---|--:|--:|
| jobs without an invoice, behind 60,000 that have one | refused | 40 |
| the first posts of a tag that has 20,000, with the tag | 40,001 | 61 |

The node's work for the same changes, in rows read, at 2,000 and at 20,000 rows (`internal/ivm/costs_test.go`):

| | without earned spare rows | with them |
|---|--:|--:|
| 200 jobs come and are billed, above 40 old ones that are spread over the table | 35,359; 323,359 | 3,170; 3,170 |
| 900 posts leave the top of a tag, and 450 move far below | 3,618,657; 38,413,896 | 445,854; 495,886 |

We had expected the first case to need nothing. But a window drops its last rows when new ones arrive, and then has to find them again across the gaps.

**What it costs.** A list that passed over few rows now pays for a key with each row that enters or leaves. Roarstand's feeds are such lists. With 2,000 clients at scale 0.15, in two alternating runs of 20 s, a node served 5,277 and 5,277 clients for each core, against 5,525 and 5,602 without assertions. It sent 3% more bytes.

## What it does not do

- **Opening still reads** every row that the list passes over, or all of a parent's junction rows. The node keeps nothing for them.
- **A list that runs short reads on to its next row.** If a fixed number of old jobs lie in a growing table, and are billed one by one, each costs its gap. All together they cost one pass over the table. Only a view that knew all passing rows could avoid that, and it would read the whole table for every first answer.
- A ranked window of over about 250,000 rows has earned all that it can, so from there a departure's share of a refill grows with the window.
- Junction rows that lead to the same listed row are all sent, so that the device can tell what a delete of one does.
- A ranked list is no part of a common view, since a row that fails for want of a token has no rank. If its rules depend on the user, it goes to the personal part.

## Options that lost

| option | why not |
|---|---|
| Ask in the hello | One tab leads a browser's socket for all. A tab of the last release behind a new leader would get no evidence, and call a wrong answer complete. |
| Send no evidence at all, as for an aggregate | The device could not judge a listed row that a pending write has changed, so a new title or rank would make the answer `partial`. |
| One row with all the keys | Each change would resend the list, and it could not be shared row by row. |
| Assert the rows that fail | They are the many. |
| With pending writes, list only asserted and written rows | An app that has preloaded every job and invoice would show 19 rows and `partial` after billing one, where it showed 20 and `complete`. |
| A row that says "this list is empty" | A query that a gate rules out has no view, so that row would tell what the gate found. An empty list is known from the query's status. Until then, the device goes by its own rows. |
| Assert lists without a limit too | It doubles the rows of a long list that leaves out few. "Give it a limit" is now advice that works. |
| Run the far side as the list, with the junction as its subquery | A row would belong to several windows, and its subquery would need its grandparent. Every operator and route assumes otherwise. |

## How it is checked

The random cases compare replicas with a naive reference and answers with Postgres, and the twins test compares what clients hear beside other hidden rows. Both clients make random writes on devices with random other queries, and each answer that is `complete` meanwhile must be Postgres's afterwards.
Of six faults that we planted in the Go client's rules for pending writes, 40 rounds of that found four. The other two have fixed cases in `testdata/asserted.json`.
