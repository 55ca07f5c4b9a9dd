# 601. A user's tasks take places in the line only as far as its credit goes

**The problem.** The scheduler spreads a backlog of openings over future due times, so that patches can go between them. A new task
goes to the end of that line. The tasks of a user who is far in debt take no place in it. But at the start of an attack nobody is in
debt yet, and 100 attackers on one core stay near their share of a hundredth each for seconds. So each took a place for every query,
and an honest user waited behind all of them.

**How it was measured.** On the one simulated core of the hub's tests, each attacker opens 50 queries that take 4 ms. An honest user
opens a query for one row every 200 ms. These are the longest waits, which were always those of the second such user.

| attackers | connected, before | after | arriving, before | after |
|---|---|---|---|---|
| 20 | 22 ms | 10 ms | 184 ms | 10 ms |
| 100 | 2.0 s | 0.25 s | 2.1 s | 0.55 s |
| 200 | 2.9 s | 0.72 s | 3.0 s | 1.5 s |

**What we chose.** A task moves the end of the line only if its user's credit, 2 ms of work, covers all of that user's waiting tasks at
the class's mean cost. This is the virtual clock algorithm's own rule, that work is counted when it is asked for. Among honest clients
nothing changes: at 30 µs a task, the credit covers 66. The commit is "Keep a few users' many costly queries from filling a class's line".

| option, not built | why not |
|---|---|
| One place for each user | An arriving client has tens of tasks, so a storm of arrivals would get tens of times its share, at the expense of patches. |
| A fixed number of places for each user | A number that covers an honest client's first screen leaves the attackers a third of the line that they had. |

**The line can also be too short.** It is spread by what the class's tasks have lately cost, which is zero on a node that has run none.
So the first bulk update after a start was not spread at all, and a client whose views it missed waited for 30 of its 40 ms. A task is
now taken to cost at least as much as a patch, and that client waits for 15 µs.

**What is left.** With 200 attackers for each core, a client that arrives in the attack's first second still waits 1.5 s. And a change that
comes within 20 ms of a hot row's is taken for part of its burst, so its patch waits behind the burst: 61 ms with 5,000 clients.
