# 580. One scheduler in the place of thirty limiters

**The problem.** At `18a7216`, each way of overloading a node had been given a limit of its own, about thirty in all. Each limit had been set
against one attack, on one schema. On other apps they fell on honest users. An outside trial had honest queries refused in two of seven
apps. Our own run of a chat app that the engine had never seen (Parleyhall) had [102 refusals](runs/old-parleyhall.json), on a node with two of its three cores idle.
A limit that counts one user's work cannot know whether anybody else wants the core.

**What we chose** (`9accaf3`). Compiling a query, computing its rows, repairing a view and making a patch are all tasks in one queue, in
`internal/sched`. The queue never holds a task back while a core is idle. It only decides the order, as the virtual clock algorithm does for
packets: a user who has just had much work done comes later. Long tasks are coroutines that pause every half millisecond. Work is counted
at fixed prices and not timed, so the simulation repeats exactly.

We did not build the two alternatives. Strict priorities let a stream of patches starve all openings. Goroutines for each user leave
the order to Go's scheduler, which has no priorities and lets a goroutine keep its core for 10 ms.

## What went

| limiter at `18a7216` | what does its job now |
|---|---|
| `open_reads`, the rows that opening a query may read | Nothing refuses it. It runs in slices, behind cheaper work. |
| `tick_work` and `user_work`, and the meter that set a user's views aside | Repairs are tasks on the user's account. A view that falls far behind is computed afresh. |
| the three lanes of openings, the parking of costly ones, and their separate pools of workers | the classes of one queue, and one worker for each core |
| the allowance for compiling, its shared eighth of a core, and its own line | Compiling is a task like any other. |
| each user's debts of reads, with their own decay | one number for each user: until when its share has been spent |
| refusing to compile while a loop is behind | the deadline, `wait_s` |
| `user_rows` and `node_rows` | `user_mib` and `node_mib`, in bytes |
| the count of hidden rows that a query passed over | Only rows that are sent count ([536](0536-twin-databases.md)). |
| moving groups between loops by their load, and watching the kernel's run queue to do so | Any worker takes any task ([582](0582-route-first-and-immutable-sets.md)). |
| freezing a group, and copying its views' rows for that time | A group keeps the immutable sets that it was last sent. |
| the shelf of long lists, the crowds of similar routes, and `spare_rows` | Deleted. Spare rows are a twelfth of the limit. |

## What stays, and why

The issue asked for the gateway's and the writer's limiters to go as well. **They have not.** They guard things that are not the engine's cores, and we ran out of time
to bring those into the same accounts. ([673](0673-the-limits-outside-the-scheduler.md) came back to them.)

| stays | because |
|---|---|
| a user's bytes received, connections and sockets | They cost the node before any task exists, and partly before the user is known. |
| the line of arriving clients, and its giving way to a backlog of patches | It bounds the memory of clients that are half loaded, and what they put on the link ([121](0121-a-dead-machine-took-the-rest-with-it.md)). |
| holding changes so that they share a frame | It shares out the link, which the queue cannot see ([210](0210-a-pace-that-listens-for-the-queue.md)). |
| a user's writes a second, and at once | They share out Postgres. |
| changes routed to one user's views | Routing cannot wait in the queue, since it is how the node learns who need not wait. |

## How large is a user's share?

We first gave each user a hundredth of a core. The simulation was content with that, but a real attack was not. These are single runs of 45 s on
8-core VMs: Ledgerwick, 6,667 clients on 3 cores, with 1% each of hostile, lurking and unknown clients, and any query allowed. The waits are the honest clients', in ms.

| share | the most debt | commit, p99 | longest | first load, p99 | honest queries refused |
|---|---|---|---|---|---|
| [1/100](runs/share-100.json) (`54649f7`) | 10 s | 1,002 | 5,680 | 9,129 | 0 |
| [the same](runs/share-100-spare-core.json), and users in debt may not take the last core | 10 s | 899 | 7,960 | 7,845 | 0 |
| [1/400](runs/share-400-debt-120.json) | 120 s | 501 | 31,713 | 490 | 9 |
| [1/1,000](runs/share-1000-debt-300.json) | 300 s | 807 | 39,487 | 1,357 | 11 |
| [1/1,000](runs/share-1000-debt-20.json) | 20 s | 1,024 | 18,613 | 3,091 | 0 |
| [**1/400**](runs/share-400-debt-12.json) | **12 s** | 395 | 10,517 | 939 | 0 |

Only the first and the last were committed; the others differ from them in four constants of `price.go`, or in ten lines of the engine. The last four rows were run with 4 or 5 ms
of credit, and `3a9305d` keeps the 2 ms that it had. [The measurements](0946-two-engines-on-eight-apps.md#under-attack) have three runs of that commit.

**Two wrong guesses.**

- We thought that the attackers were keeping the follower and the sockets from the cores, and reserved a core. That gained nothing, and in one run some honest users then
  waited over 5 s with no attack at all. The real cause was arithmetic. Two hundred attackers at a hundredth each are entitled to two cores, so they were hardly in debt.
- We thought that remembering debt for longer could only be fairer. But an honest user whose large report has just been refreshed is then 40 s in debt, behind every attacker who
  has had less, and is refused at the deadline. With debt capped at 30 ms of work, that user takes turns with the attackers.

**What is left.** That user still gets only one turn in two hundred, and waits up to 10 s while an attack lasts. By their cost alone, we cannot tell the two apart.
