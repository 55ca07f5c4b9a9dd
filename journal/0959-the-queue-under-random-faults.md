# 959. The device's queue under random faults, and 52 KB again

## The problem

[905](0905-a-queue-has-one-home.md), [906](0906-a-leader-that-sleeps.md) and [907](0907-revoked-rows-and-formats.md) were tested by the cases that led to them. This entry tries them with cases that nobody chose.
That change had also raised the bundle's bound from 52 to 55 KB, and a bound may not be made easier.

## What we tried

| trial | result |
|---|---|
| Seeded runs of 80 steps against a real node: writes with temporary ids, crashes, reloads and six storage faults. A trigger records what Postgres applies (faulty-disk.test.ts) | With one client, all 150 seeds passed. With three tabs, 8 of 150 failed |
| Three tabs in Chromium and in Firefox, with reloads, closes, freezes, busy loops, history and a logout. Half the runs mix in tabs of ee4c080f | In 12 runs every write was applied once, in order, with its true outcome. One logout hung |
| SQLite on a full tmpfs, with a parent and 900 children, killed twice while it sent them | All were applied once, in order, with and without a stored client id |
| A warm start with 100,000 rows and a departed row, in Chromium; the median of 7 alternating runs on a busy machine | Loaded in 167 ms and complete in 1,915 ms. For ee4c080f it is 222 and 1,976, so 907's snapshot stays |

## What was wrong

A drain settles a queue by deleting, once a commit has found no room. It took the device to be full for good, and its own tab to be the only one that mattered.

1. A drain that began before the first connection never stored the client's id. A parent and its child then waited until a reload, also once there was room.
2. It kept the rows unless one of them changed. So a parent's id might have no room, and a long queue stalled on the ledger's limit. That was C4 again.
3. It stored no outcome, and only those ids that the queue already used. Another tab reported its writes as `unknown`, and a child that it queued later was rejected.
4. A tab that was frozen during a drain gave up its queue until a reload, even if it was the only tab.
5. If the device could not be read at the end of a drain, the tab noted "no queue". Other tabs then overtook their own queued writes.
6. A logout waited for a frozen tab, which still had the database open. ee4c080f did not wait.
7. A state that ee4c080f had stored was no longer held to its checksum.
8. A `put` that throws at once, as at Firefox's quota, left the page an uncaught error.

The seeded runs found 3 and 5, the browsers 6, and CI 8. We found 1, 2 and 4 by reading the code; the seeded runs missed them.

## The design

A drain now has one rule: **delete, then record what the deletion has made room for**. Each commit deletes its writes, and also the rows if they are outdated or a parent's id needs room.
It then tries to store the client's id, the real ids, and each outcome in its write's place. The next leader reports those outcomes. This ends 1, 2 and 3.

A drain no longer ends when its tab loses the lock. It ends when storage shows that another tab has committed, or has deleted the drain's next write. This ends 4.

A page that sleeps closes its database, which ends 6. When it wakes, the retry on a new connection that any error gets runs its transaction again, so the driver's own loop is gone.

## The bundle

| step | bytes after gzip |
|---|---|
| At the start | 53,672 |
| The collation's table: each character is near one of the last four, not two, and the spellings are sorted | −866 |
| Closures in place of classes, so that a minifier can shorten every use of their state. This includes the mends above | about −800 |
| The constants of sync/ as literals in one file, which esbuild then inlines | −100 |
| No declarations of public fields | −93 |
| Recounting aggregates is loaded only with aggregates | −114 |
| Two imports in another order | −76 |
| At the end, with all other changes meanwhile | 51,751 |

These lost. An arithmetic coder packs the table into 3,530 bytes, but as base64 among code, and with its decoder, we estimate 4,700; the plain change gives 4,400.
Mangling the names of methods would save about 800, but needs a build step. An import of its own for the table would take 5 KB out of the test, but not out of an app that `levada init` makes.

## Wrong guesses

- The checker first demanded an order between writes that two tabs made at the same moment. Only a write that has been reported as queued is ahead of later ones.
- It also demanded that a tab shows each row that it has saved. A tab that goes on in memory deletes the stored rows, so another that loads just then is empty and `partial` until the leader rewrites them. With several tabs the check now holds for complete answers.
- 906's test said that Chromium caches no page that holds a Web Lock. In our runs it restored 4 pages from its back/forward cache, and they went on correctly.

## What is left

[960](0960-what-a-full-device-cannot-store.md) has since ended most of the first case, and made the checker strict again.

- If deleting the rows, the reserve and the settled writes makes no room at all, nothing can be recorded. A queue with over 64 KiB of results between a parent and its child then waits for room. Another tab reports `unknown`, and a child that it queues afterwards is rejected as `missing_id`, which the checker allows in that case. To end this, the ledger would have to keep chosen results.
- No tab can take IndexedDB from one that is busy inside a transaction.

All 300 seeded runs now pass. The client's source gained about 2,200 lines and lost 2,350, most of them by the change to closures. storage/ and tabs/ are 133 lines shorter.
