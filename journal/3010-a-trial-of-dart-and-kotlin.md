# A trial of the native core, through Dart and Kotlin

A tester who wrote none of it built one app in each language, outside the checkout, from the manual. A script steered them against real nodes and Postgres 15, and compared answers and writes with SQL. The machine was heavily loaded throughout, so no time here is a benchmark.

## What was wrong

| found | cause | now |
|---|---|---|
| After a kill, one changed bit in SQLite's log made the unsent writes vanish, with no error. That happened in all 69 trials that damaged the log. | SQLite takes a bad page for the log's end. What remains is an earlier state with a right checksum. The earlier tests damaged only a store that had been closed, which has no log. | The store is `damaged`, in all 56 such trials. See below. |
| `onOutcome` never heard of one write of 1,927, over 151 kills of the Dart app. | The core forgets an outcome at the host's next call. Dart's worker made that call while the list was on its way to the app. Kotlin queued the callback behind other calls. | Dart's worker waits until the callbacks have run, and Kotlin calls them in place. Each has a test that copies the store inside the callback, and fails on the former code. |
| `FailedWrite.ops` threw in Dart, and its `kind` in Kotlin, for any write with `ifUnchanged`. So a screen of failed writes crashed at the first conflict. | A condition is a fifth verb in the protocol, and the core listed it among the operations. | The core leaves conditions out of that list. A retry still has them. |
| After a `catchUp()` offline, `logout` failed with `unsaved`, also after a relaunch. | Its barrier is a pending write. | Barriers do not count there, as in TypeScript. |
| A test of the store failed by chance. | It took a complete answer for one that has the latest commit. | It catches up first. |

The manual misled in five places. It said that `get` may give a stored result, but offline it waits. It did not say that a query by a temporary id goes empty, that `after` needs a saved row, that live pages can have a gap, or that a copied store stops the first device.

## How to notice a shortened log

| option | why, or why not |
|---|---|
| Checkpoint after each write. | It adds a flush of the database to each write, and holds the connection meanwhile. Not built. |
| Keep the queue in a second database. | A write must leave the queue in the commit that brings its rows, and that database would have a log too. Not built. |
| **Keep a count outside the database.** | Chosen. A commit that adds writes also raises a count. After a flush, 16 bytes go to a small file, which is never flushed itself. |

That file can be behind or unreadable, but never ahead. So a power cut gives no false alarm, and all 124 trials that damaged the file itself opened whole.
It reports a loss, and does not undo it. It also reports one if the missing writes had already been saved, since the store cannot know.

## What held

| tried | result |
|---|---|
| 83 values in 34 columns, read through the generated types, written back, and compared as Postgres prints them | Equal. An array loses a lower bound other than 1. Several dimensions, and in Kotlin a `numeric` that is not finite, give `bad_value`. |
| 176 keywords and common names as columns, labels, params, relations and queries | Both generated files compile. |
| Random filters, orders, cursors, relations and totals on 6,000 rows in each of two tables, with pending writes, relaunches and bulk updates. The oracle ran the pending writes in a transaction that it rolled back. | 10,075 complete answers were equal, and 2,715 more while patches arrived under writes that `levada pause` kept waiting. |
| The same, for partial answers with both tables preloaded | One of 1,151 differed: a count under a negated `exists`, which the specification calls an estimate. |
| 315 kills at random moments, with the node up or dead, and children that use temporary ids | Each of 3,533 writes was saved once, under the right parent. |
| Three nodes, killed or frozen in turn, six times | All 480 writes were saved once, and the lists were equal. |
| Paging in six orders; 46,000 rows with kills during the first sync; a node with an empty disk | Equal. |
| An expired token, another user's token, logout, two processes on one store, a full tmpfs, a copied store | No write was lost or repeated, and each refusal named its cause. |
| A real `pg_restore`, after which another row took a lost row's id | All four queued writes were held, and the three that were retried reached the right rows. |
| Renames, a changed type and a withdrawn query, under an old app | Its writes and pages followed, and it was told that it is outdated. |
| A `client.File` that the Go client of `cfea3f0c` wrote, with four queued writes | It opened, and each write was settled as it should be. |

## What is left

- A queue of 10,000 writes, of which every second needs the id of the one before, took 90 s to drain. A like queue in Go kept 43% of a core busy, mostly replaying the queue, and waited for round trips otherwise.
- A second `watch` of a query that is already complete is partial until a node answers it too, so offline it stays partial.
- A damaged format number in the file's header looks like a later release's. So it gives `storage`, and `reset_if_damaged` does not help.
- Mutators were tried only by the packages' own tests, and nothing here ran on a phone.
