# Trying pending answers, stores and providers

## Answers with pending writes

The promise is that an answer which is `complete` while writes are pending is Postgres's answer after just those writes.

We made random queries on two tables with a generated column, a computed default and a constant default. They had filters, orders, limits, cursors,
nested relations, junctions, `exists`, aggregates and column families. A client opened one to three of them, and made one to three random inserts, updates,
upserts and deletes that could not be saved yet. After each write we compared every answer with SQL of our own, in a transaction that had run the same writes.

| client | answers | `complete` and wrong | `partial` |
|---|--:|--:|--:|
| TypeScript, before | 1,341 | 8 | 20% |
| Go, before | 1,112 | 6 | 20% |
| TypeScript, after | 16,831 | 0 | 22% |
| Go, after | 4,852 | 0 | 22% |

The rule of [2200](2200-an-unknown-value-makes-an-answer-partial.md) held for unknown values. Every wrong answer had another cause: **a node sends the rows that a query needs without the pending writes,
and with them it may need others.**

- After a delete, "the oldest open task" was empty and `complete`, though Postgres had a next one. A row that another query held could also take that place wrongly.
- A row that a write brought into a list showed only those of its related rows that the device happened to hold.
- A new row failed an `exists` whose witness was not held, and a new witness did not bring in its parent.
- An upserted row that the device lacked was taken for new, so its relation counted 0.

| option | verdict |
|---|---|
| Have the node send spare rows. | It helps with the first few deletes, and with nothing else. |
| Make a query `partial` after any write to its tables. | Ticking a box would make every list partial. |
| **Check that the answer stays within what the node has sent.** | Chosen. |

Each part of a query notes the guesses that change a column on which it turns. Only if there are any does the client work out which lists the node has sent, and where each full one ends.
A shown list must be one of those and end no later, or else the device must hold all its rows: through another complete query, by a key, or because its parent is new.
An `exists` that may have turned must be decided by held rows, on both sides of its join.

Our first version let a query vouch for the parents of its own `exists`, which are only those that passed it. Eight of 8,500 answers showed that.

In a further run the TypeScript client was online, and we judged every answer until its writes were saved. None of 4,456 was wrong, and none stayed `partial`.

In 15% of the cases the client also held both tables whole. Apart from generated columns, computed defaults and upserts, one query was then `partial` without need: a new row's aggregate over a relation that is not by its key. We left that.

**A mutator's reads.** On the device a read may find only some of the rows, and the answers that showed such a guess stayed `complete` (2 of 627). That mutator might write
to any table, so every answer is now `partial` until its write is settled, even if the guess threw. A read is exempt if each part of it asks for held rows by key or lies within a complete query
without a limit, or if the same query is complete. Earlier guesses must not have put it in doubt, or left a value of it unknown. That is judged at the read, and the complete queries
at each update, so an answer that comes later needs no replay. We did not repeat the random run. Triggers, cascades and rows that a rule hides are still unknown to a device.

## Stores, logouts and kept writes

Tabs of Chromium under two names, some of `cfea3f0c`, wrote, retried and discarded at random, while they were closed and reloaded. A trigger counted each write's effects,
and rejected some at random. Each round ended with a logout beside tabs that were writing. Node processes did the same on a SQLite file that `cfea3f0c` had begun, and were killed.

| store | rounds | kills and reloads | writes | retries | discards |
|---|--:|--:|--:|--:|--:|
| IndexedDB | 25 | 267 | 766, of which 312 in old tabs | 94, of which 34 came second and were told so | 24 |
| SQLite | 18 | 144 | 552 | 18 | 3 |

No queued write was lost or applied twice, and no logout left a record, a key of `localStorage`, or a write's text in the file.

A logout could hang for ever, though, if the site's data was cleared at that moment: Chromium then never answers `indexedDB.databases()` (6 of 59 tries). That request now has the 10 s that an open has,
after which the client goes by its notes, as in a browser that cannot list.

## Providers

- In Vue, Svelte and Solid, a provider whose plain `client` changed threw, but went on showing the first client's page. It now shows nothing first, as in React.
  `provideLevada` and Vue's plugin own no children, so they still only throw.
- On Vue 3.4.0, replacing a pending branch of `Suspense` throws. It does so without Levada too. The other seven Vue apps pass there.
- React can leave a client open if a component uses it during a hydration that is then given up. React reports no such end. We left that: the client is the same user's.

## The tutorial's test

It had failed at its last step, where a write made offline was never saved, and a restart without the slot was suspected. The fault was in the page: for one short run of commits its insert
gave the new column `priority`, which its rule did not list. With that page the test fails in the same way, as `forbidden`. With today's it passed five times, three of them with processes frozen at random.

## Not tried

Firefox and Safari; held writes under these kills; `loadMore`; families and mutators in the Go client; and the providers on a real node.
