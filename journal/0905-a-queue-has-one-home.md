# 905. A queue has one home

## The problem

When a device's storage failed, the leading tab went on sending the stored writes from memory, put new ones behind them, and mended the disk afterwards as well as it could.
So the queue had two homes, and each way for them to differ was a bug:

- A write was reported as rejected, could not be deleted, and was shown again after a reload (H4).
- The ledger forgot a parent's real id, which only memory had, so the next start rejected its child (H51).
- A client with no stored id called its queue `unknown`, though the next start saved it (H50).
- A commit that threw and yet stood was stored twice (H700).

## The first design, which failed

The plan was to pause whenever a commit fails while writes are queued, and to keep a reserve of 1 MiB whose deletion would let the queue drain.
Before building it we filled real browsers, deleted a reserve, and tried to store 2 KB. Each row is one run.

| browser, and what was full | deleting | storing afterwards |
|---|---|---|
| Chromium, the quota | works | works |
| Chromium, a quota that has shrunk to half of what is used | works | fails |
| Firefox, the quota | works only in the transaction after a refused one, in which a `put` throws | works |
| Chromium, the disk (a tmpfs) | the connection is closed, and cannot be opened | fails |
| Firefox, the disk | failed | fails |

In the second row a reserve does nothing, so that design would never send a queue that the old one did send. That is C4. The black-box scene `tabs` models this very row, and demands that the queue drains.
We had also overlooked that the first patch after a long absence can be larger than any reserve.

## The design

The rule is that **a stored write's outcome is reported only once the device has taken it off the queue**. Deleting it is enough. `Home` (storage/home.ts) tries, in order:

1. The same transaction on a new connection, unless the error was lack of room. A write is found by its name and a commit by its number, so repeating is safe. This ends H700.
2. The transaction without its new writes. Those never join the device's queue from memory: they are rejected, or wait with no number until they can be stored or the queue is empty.
3. The commit again, after deleting a reserve of 128 KiB. That is room for a client's id, which ends H50.
4. `Drain` (storage/drain.ts), where a commit is only the deletion of the writes that it settles and of the rows that it outdates. A saved parent stays until its real id is stored or its children are settled, and the ledger is not told to forget it. This ends H51.
5. A pause. The socket closes, and the refused commit is offered again each second. This ends H4 for writes.

A tab with no queue goes on in memory as a new client. The session knows nothing of all this: the retiring leader, its change of id, the strays and the relay of reads through other tabs are gone.
A cleared database is one in which every deletion has already succeeded. It is told from the old one by a random id.

On a full tmpfs, Firefox then sent its queue, since a refused deletion is tried once more. Chromium paused, rejected a new write, and sent its queue with true outcomes within 5 s of getting room.
Both browsers send 301 queued writes at a full quota (quota.test.ts), and the scene `tabs` holds unchanged.

## Wrong guesses on the way

- Opening a database again seemed harmless. But in 10 of 61 runs, Chromium refused the open while it was still clearing the site's data. The driver then noted "no queue" for all tabs, and in one test run a tab wrote ahead of the leader's. That verdict now holds only for a page that starts with the error.
- We let only a follower conclude that others had sent the queue. A paused follower that inherited the lead then stayed paused.
- We expected less code. `Backlog` and `Leftovers` are gone, but steps 1, 3 and 4 are new. With [906](0906-a-leader-that-sleeps.md), [907](0907-revoked-rows-and-formats.md) and the split of tabs/group.ts, the client's source gained 1540 lines and lost 1012. The bundle grew from 51.7 to 53.6 KB, and its bound from 52 to 55.

## The cost

- On a disk that is really full, a browser with a queue stops syncing until there is room. Before, it went on and risked H4.
- So does a device that can only delete, if over 64 KiB of results lie between a parent and its child, or if it has such a pair and no stored id.
- A tab whose storage refuses writes rejects them until it sees the queue empty, and not only until the earlier writes are sent.
- Other tabs cannot read what a `Drain` settled, and report it as `unknown` unless the ledger still has it.

Four cases have no fix, since an unreadable queue looks like an empty one, and an unwritable disk cannot note that later rows were shown: C80, C81, T34 and H4's earlier rows. Each has a test of what happens.
