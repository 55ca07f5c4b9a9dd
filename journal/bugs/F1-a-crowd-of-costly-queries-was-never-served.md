# F1. A crowd of costly queries was never served

**Found by.** The review of b9051ec.

**How it showed.** 1,200 clients each opened a sum that costs 50 ms. The node worked at full speed, and answered none in 100 s.

**Cause.** Users in debt take equal turns, so all their queries would have ended together after a minute. The deadline cancelled each at 30 s, and its client asked again.

**Fix.** A task that has lasted for 2 s gives every other one of its turns to a *leader*, which is one of those tasks (`sched/leaders.go`). So about half of the crowd's time goes into finishing one query after another, and each that ends makes the crowd smaller.
Younger tasks keep all their turns. A lead is bounded, by a length that varies, so a query that never ends holds nobody for long, and one of any cost has its chance.

| lost | why |
|---|---|
| The oldest task first | Once clients retry, the oldest is the one that is about to be cancelled. And one endless query would hold all. |
| The newest first | An attacker can always be the newest. |
| Pool only the turns of users deep in debt | In a crowd of 2,400, nobody gets enough work to be deep in debt. That version answered none. |

**Tests.** `TestACrowdOfCostlyQueriesIsGotThrough` has queries of 50 ms to 5 s, also beside 20 that never end. `TestACrowdOfCostlyRepairsIsGotThrough` has a commit that makes such a crowd. Both count work on a simulated core, and replace
a test that timed a real node for minutes. That one now passed too: 1,428 clients, a minute of work, were all served after 89 s.

**Cost.** A task that has lasted for 2 s among others like it, and is not the leader, goes on at half its former pace. Work that reaches its deadline is still thrown away, so a crowd takes up to three or four times its work.

**The attack on the fix.** The original reproduction served 1,480 clients in 103 s on two shared cores. The simulated test had allowed five times the work; it now has the timed test's bounds: a quarter of the clients after 5/3 of the work, and all after four times.
