# 1240. Five ways in which an ordinary commit joined the wrong line

**The problem.** After [1121](1121-why-a-bystander-waited.md), a client that a large change does not touch still waited 150 to 450 ms. We logged the queue every 50 ms, by class.
In Bulkhaven, one paused task stayed there from the start of each burst to its end. We then read the scheduler for every other way in which work for an ordinary commit can lose its urgency.

Each way is now a test in `hub/large_test.go`. One simulated core has 5,000 bulk repairs, which take 150 ms, and then one ordinary commit comes.

| the commit | why it waited | before | after |
|---|---|--:|--:|
| needs a repair of over half a millisecond | A task that had paused was due 200 ms later, whatever it was. A repair now goes only behind the tasks that are due. | 43 ms | 1.4 ms |
| needs 33 ms of repair in a view that 100 users share | the same | 168 ms | 151 ms |
| | Its payer ran out of credit after 2 ms, and was changed only every 10 ms. The payer can now change after each slice. | 151 ms | 129 ms |
| | A subscriber paid until it was in debt, so its own patch came last. It now pays until half of its credit is gone. | 129 ms | 40 ms |
| gives other views to a user who has just opened a costly query | While any query was unanswered, all new views went on the account for opening queries. Those of a complete query now never do. | 151 ms | 0.2 ms |
| only grants one user something, or mentions that user in a shared list | A change of views was urgent only if rows had changed too. The first 32 of a tick now are, unless the commit is bulk work. | 150 ms | 0.2 ms |

The last two are Quaydesk's daily work: its users search every few seconds, and each read mark or assignment can move a user off a common view.

We first gave a paused repair the delay of its own class. In Bulkhaven the task then still stayed for most of the burst, presumably since bulk work's 10 ms came before each slice.

**What it costs.** A long repair now takes turns with short ones while its user has credit, which is 2 ms. A shared one can do so for as long as any subscriber has credit. It still goes behind the waiting tasks after each slice.

**The review of payers** passed over every shared view that had a task, and was taken to cost 50 ns a view. It waits for memory several times for each, and took a tenth of an overloaded node's time, under the lock.
It now looks at 256 tasks at a time, and rests for 5 ms. With thousands of such tasks, a view whose payer has gone into debt is therefore moved later than it was.
