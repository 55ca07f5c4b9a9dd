# 600. Views that cannot keep up skip to the same ticks

**The problem.** A client is sent a patch only at a tick for which all its views have a result. A view that is more than 250 ms behind
may skip the ticks that it has missed, by being hydrated again. It did that at whatever tick was then the latest, and dropped its older
results. So several views that kept falling behind each landed on a different tick, and their client got no patch, although a core
worked for it all the time. This was found by porting the old test of a strained node, which ran for a minute and saw one patch.

**How it was measured.** The hub's test harness runs one simulated core, whose clock moves by counted work, so every figure below
repeats exactly. One user has some costly views of one table, which changes ten times a second for a minute. "Needs" is the cores that
repairing every tick would take. Each cell is the patches that the client got, and the longest time without one.

| | 2 views, needs 1.2 | 5, needs 1.2 | 5, needs 3 | 20, needs 1.2 | 20, needs 2.4 |
|---|---|---|---|---|---|
| Skip to the latest tick | 95, 0.7 s | 118, 0.8 s | 2, 60 s | 6, 59 s | 1, 60 s |
| The same, but only from 750 ms behind | 363, 0.7 s | 393, 0.8 s | 4, 59 s | 51, 3.2 s | 28, 7.6 s |
| Skip to the last tick of each half second | 167, 0.7 s | 171, 0.8 s | 2, 60 s | 33, 6.0 s | 1, 60 s |
| **Skip to the last tick of each second** | 358, 0.7 s | 361, 0.8 s | 81, 2.3 s | 123, 1.3 s | 2, 58 s |

**What we chose.** A view's first skip still goes to the latest tick, which is best for a backlog that happens once. If it has to skip
again within four seconds, it goes to the last whole tick before the present second began. All such views land there, and keep that
result while they repair the ticks after it. No view needs to know of another. The commit is "Have views that cannot keep up skip to the same ticks".

Waiting longer before any skip did better in the last column, but only by chance: the views then happen to repair their way to a
common tick, and in the third column they never do.

**A wrong guess.** We expected the same to happen to ordinary clients of an overloaded node, and tried not skipping while the whole queue
is late. With 1,600 users on a core that they overload, no client waited over 0.7 s, with that rule or without it, so it was left out.
The change that we kept makes that wait worse, 1.3 s, since a view can now stay up to a second behind.

**What is left.** If hydrating all of a client's views once takes longer than a second, as in the last column, they still never meet.
A longer period would not help, because the client's other views keep a replaced result for only a second. The queries whose views lag
are then refused at the deadline, `budget.wait_s`, and the client tries them again.
