# 660. Five checks made strict again, and a false alarm removed

**The problem.** While the core was rewritten, some checks were loosened to stop false alarms, or because the old way to check had gone. [A review](0620-a-check-of-the-new-core.md) listed them.
Each time, the checker had lacked a fact and had been told to look away. The remedy was the same each time, too: give it the fact.

## A cell that a row regains

A client can be sent a row while one column is hidden, and rightly keep it when it resumes by content after the column is back. The load process keeps only a sum of a row's named cells, so it had no hash of that one.
`1ba4e67` left every regained column out of the audit, however it had been regained.

| option | verdict |
|---|---|
| Keep a hash of each cell. | Not built. It is exact, but multiplies the memory of every row for a case that few runs have. |
| Take the cell from Postgres, at the version of the resume. | It finds a later change that is lost, but not a row that was wrongly kept. |
| **That, and a second sum of all cells, by their places and not their names.** | Chosen (`1fb7ab6`). It costs 8 bytes for each distinct row. |

The second sum can be compared with Postgres's only if every cell has a name after the resume. Beside a dropped column, a row that was wrongly kept for its regained cell is still seen only by SQL.

## A deposed tab's socket

A frozen leader loses the lead without knowing, and may dial when it wakes. `7c64bae` passed over any socket whose hello got no answer while another went on. It did not know that the tab had been deposed, and judged nothing else on that socket.

The page now records when the browser grants it the leader's lock, and when it takes that away (`c1c21b2`). The checker follows a deposed tab's socket beside the leader's, by the same rules. A hello from a tab that knows that it does not lead is a violation.

## A drop that a busy tab handled late

A tab handled a drop 5.6 s after it had come, and the checker blamed the node. A page cannot learn when a WebSocket message arrived.

| option | verdict |
|---|---|
| Allow tabs more time, or time the node by the commits in its patches. | Not built. Both excuse a node that really is late. |
| Have a tab say that it was busy, as the Go client does. | Not built. The run would then fail as not valid, which is the same alarm under another name. |
| **Connect through a relay that stamps each message.** | Chosen (`c1c21b2`). The bound stays 5 s, and now applies to the node alone. |

In [the first run](runs/strict-62032-c1c21b2.json) with the relay, frozen tabs handled messages up to 14.6 s after their stamps. The price is that a guest no longer makes a node wait by reading slowly. The scenario `slow-readers` still does.

## Drops and refusals in the simulation

In a case with a budget or a deadline, about one in twelve, the simulation accepted any early drop and any refusal. Whenever a hub ends a query, it now notes three things (`6c5391a`): whether the node held more than its memory,
whether the user's bytes could have passed their budget by the reference evaluator's count, and whether the node had had unfinished work for a whole deadline. What the client later hears must be justified by one of those.
It does not check that the user who loses a query is the one who holds most; the hub's own tests do.

Three planted bugs end queries with memory, budget or time to spare. Each is caught on three seeds, and the old check could have seen none.

**It found a bug.** One of 6,094 such cases refused a query on a node that had been idle a moment before. A query that waits for a migration's transaction had its deadline renewed only when that came, so it could fall
just after the transaction's end. The wait now begins anew there (`db9d5e6`), and the shrunk case is kept.

## The other two

- **A new index** must now cut the work of a live query from over 2,000 units to under 100, and dropping it must raise that again (`25f00b0`). Our first version failed, with 3,464: a client uses a new index only once it has moved to the new schema, a second later.
- **A rolling restart that overlaps other faults** must hand clients over or disconnect some, if the node had any (`652fb0a`).

## Runs

These are the seeds whose false alarms had led to the looser checks, and an overlapped restart. They ran at `11d100f` on a very busy machine, so they say nothing about speed. None had a violation.

| seed | workload | faults |
|---|---|---|
| [62001](runs/strict-62001-11d100f.json) | Parleyhall | `migrate+kill-node` |
| [62002](runs/strict-62002-11d100f.json) | Ledgerwick | `migrate+overload` |
| [62032](runs/strict-62032-11d100f.json) | Longview | `mixed`, with TypeScript clients |
| [66001](runs/strict-66001-11d100f.json) | Tallyboard | `rolling-restart+kill-log` |

`make mutants` then [caught all 39 bugs](runs/mutants.txt) on three new seeds, at `a03391d`. We had cut an earlier run short, after it showed two faults of our own. The bug that shortens a grace period
never fired on one seed, so it moved to a path that every case takes. And a test of the gateway failed with no bug planted, because its flood of pings outran its own pongs.
