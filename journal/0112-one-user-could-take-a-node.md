# One user could take a node

Replaced by [580](0580-one-scheduler.md).

**Problem.** Budgets counted rows, for one query, and rates counted messages, for one socket. Reading the code as an
attacker gave this list. I did not measure each before fixing it; all but the last two have a test.

| a user could | because | now |
|---|---|---|
| make each row cost 256 patterns or long lists | work was counted in rows | 128 steps of a test count as a row |
| keep a thousand views just under the budget for a tick | nothing added them up | work is billed to users; a busy node refuses those far over |
| register 2,000 values under each of 25,000 parents | routes were not counted | they are bounded, and part of a view's size |
| make each change cost a thousand lookups | any set of columns is a route | 256 for a table (72fc28c) |
| put a thousand costly openings ahead of everyone's | one queue, and debt was checked before it was run up | each waits with its user, and whoever owes least goes first |
| keep every turn to load | a costly opening counted as the engine being busy | it ends the turn |
| hold gigabytes in queries that have no rows | only rows were counted | 16 MiB for a user |
| multiply every rate by 256 sockets | rates were a socket's | a user has eight sockets' worth, and four writes at once |
| stop ticks by sending tokens | each one compiled all its queries on the loop | on the socket's goroutine, and paced |
| make a kilobyte cost half a million values | a param was counted once, and read at each use | it is counted at each use |

All got in the same way: each bound was written for the cost that an honest query has. Most are 01f01a6.

**Refusing only when busy.** A fixed limit on a user's work would refuse an honest heavy user on an idle node. So the
debt is always kept, but acted on only while ticks take over 30% of a loop, and only after two seconds of it, which one
large transaction does not give.

**A mistake of mine.** The first bound on compiling was 2% of a core for each user. Its test, with a hundred users,
showed them taking two cores. Now a user has a 300th to itself, and all who want more share an eighth.
