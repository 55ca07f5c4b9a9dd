# 1075. Trying shared transactions

Somebody who had not written [1070](1070-postgres-remembers-real-ids.md) to [1072](1072-writes-that-share-a-transaction.md) read them for holes, and tried them from outside.

## A scene that needs no trigger

The black-box check learns its history from triggers, and a trigger keeps writes apart. So no run had seen a shared transaction.
The scene `shared` keeps a slot of its own instead, and reads the WAL afterwards. That also gives the order within a commit, so each write is judged in the state just before it.

Its faults include a commit in doubt: the proxy holds back Postgres's answers, and then resets the connection. Poolers are not tried, since `docs/deploying.md` rules them out.

| seed, on a very busy machine | faults | writes | in a commit with other users' | with the client's own | broken |
|---|--:|--:|--:|--:|--:|
| 1, before the change below, and with no mutators | 10 | 22,400 | 1,797 | 10,065 | 0 |
| 2 | 11 | 15,500 | 418 | 6,686 | 0 |
| 3 | 10 | 15,300 | 537 | 6,315 | 0 |

## A slow write kept its place in groups

A group gave up on a lock after 20 ms, but let each statement take 250. A write that is slow and succeeds, such as a delete behind a foreign key with no index, so delayed every group that it joined.
Its time was charged to the groups, so its user never counted as heavy, and four such users could fill the groups' four connections.

| option | why not |
|---|---|
| A shorter timeout for statements | It would also end the planning on a new connection. |
| A clock after each member | One more statement for each write, of about 77 µs in all. We did not measure it. |
| Whoever was in a transaction that took over 50 ms stays out for twenty times as long, up to 10 s | Chosen. It needs no culprit: the slow client is slow alone too, and so stays out. |

A commit that waits over 50 ms for a standby now also ends sharing between clients. The first slow write still delays its own group.
On the very busy machine, 500 users saved 3,600 and 4,100 writes a second before the change, and 4,300 and 3,600 after it. The builds also differed by other changes, and we have no run on quiet cores.

## A domain's code went unseen

A table counted as inert although a column's domain had a default or a check that called the app's function. Such a function could then read a local setting that another user's write had left.
The test now follows the columns' types too, through arrays and base domains.

## The lab's checker had become laxer

It left a write undecided if another of its commit touched the same row, or a table that its rule reads. Two forbidden updates of one row passed, and so did a delete that was lost after its own insert.
It also let one change stand for two writes, and ignored their order. It now fits each client's writes to the commit's changes, and replays the commit in parts to ask the rule.
Of twelve forged commits, the former checker misjudged eight and left two honest ones undecided.

The changed tests of the TypeScript client and of the gateway's rate are as strict as they were.

## One `now()`

The guide's own list is ordered by a column with `DEFAULT now()` and has random keys, so rows that were made offline would tie and come in any order. The guide now uses `clock_timestamp()`, and the changelog tells apps to.

## Not mended

The TypeScript client's queue of 10,000 serial inserts was profiled once, on the busy machine. Of 14.7 s of work, 6.0 s replay all pending writes at each patch, about 3.5 s rebuild the tables of real ids, and 2.2 s collect garbage.
So mending the tables of ids alone would not reach the bound of 2 s.
