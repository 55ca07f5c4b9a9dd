# 2782. A client's own views meet after each pass, and a new rule is still slow

## Views that lag (N35)

Views that are behind stop at round ticks, so that they meet without talking. But while a client's 20 views take their turns, a rounder tick comes. The first eight stopped at tick 3, the next at 4, and the last at 8. A whole pass then brought no patch.
[2541](2541-no-round-waits-for-a-large-change.md#what-is-still-open) tried stopping where any other view had, which made some cases worse.

Now a client keeps one tick for its own views to meet at. A view with one subscriber notes there where it stops. If it has lagged for 250 ms, it stops at the noted tick instead. Shared views go by round ticks as before, since their subscribers would each want another.

The longest time without a patch, on one simulated core, where each repair takes 60 ms and a commit comes every 100:

| views | 3 | 5 | 10 | 15 | 20 | 30 | 40 | 60 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| before, s | 1.5 | 2.7 | 4.8 | 5.1 | 5.1 | 6.0 | 9.9 | 11.4 |
| now | 1.4 | 2.6 | 4.5 | 3.9 | 2.5 | 3.7 | 4.9 | 7.3 |

From 20 views on, that is two passes. With fewer, each repair takes in several commits, and so costs several times 60 ms.

## A new read rule (K5)

Longview's 10,000 clients waited about 7 s for a rule on a table that nearly every query joins. A sixth of the node's time went to parsing both versions of the rules again for each query, to compare them. That is now done once for each table.
The rest is a first load of every such query: hydrating 34%, the engine's lock 16%, and compiling 4%. No order of that work shortens the last client's wait, so K5 stays open. It needs a rule to be announced before it takes effect ([1042](1042-what-a-migration-reads.md)).

## A counter in every list (N41)

With one core for 3,000 clients, the last had a job of 20,000 wide rows after 2.0 s, on an overloaded machine and before the last changes of [2780](2780-chores-wait-for-a-burst.md). Applying and matching took 1 s of that, and 9,000 repairs with their patches the other. The bound is 1 s, so N41 stays open.
