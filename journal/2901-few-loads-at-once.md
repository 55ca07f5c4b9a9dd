# 2901. Few loads at once

**The problem.** A resume's profile is flat ([2741](2741-what-is-left-in-a-node.md)), but much of it is waiting for memory. Up to 96 clients loaded at once, and took turns task by task.
So a client's keys were put in a table, its rows were read, and its patch was made, each a tenth of a second after the other. On the target's machines a turn lasted 680 ms.

## The options

Two survivors, with two cores each, took half of a killed node's clients in the same run, one with the change and one without. Figures are core-seconds from their profiles, on a shared machine.

| | hydrating | the first patch | under the lock | the whole resume |
|---|--:|--:|--:|--:|
| 8 turns | 1.81 for 2.19 | 0.45 for 0.65 | 1.04 for 1.12 | 17% less |
| 12 turns, on the other node | 1.38 for 1.59 | 0.36 for 0.57 | 0.85 for 1.02 | 18% less |
| 96 turns, and the scheduler ends one load before the next | 1.50 for 1.62 | 0.47 for 0.40 | 0.99 for 1.20 | 3% less |

The third was our first choice. It gave all of a load's tasks one place in the queue, and charged its user only afterwards, since an ordinary load uses up about all of a user's credit. It left the table of keys cold.
It also let each attacker have 10 ms ahead of a newcomer, where the tests allow 4. It is in history, as `sched/loads.go`.

A fixed 12 would leave cores idle when loads wait for the disk or for their clients. **So a further turn is given only while the engine is short of views to open,** and has every client that was given one.

Those tables of keys are now reused as well. They were a seventh of a resume's 175 KB of garbage, which in a crowd is all fresh pages. That was not measured by itself.

## Seniority is back

[2683](2683-a-load-that-newcomers-pass.md) has the bug, SV1. It came again in the next death on five machines, whose last client's query was refused after 30 s.
Its mend had been taken out on suspicion. There, every load that had lasted a second became senior, and on an overloaded node that is all of them. Loads then had twice their share for as long as the overload lasted.
Now only a client that has been *in debt* for a second is senior, which an ordinary load never is. We have not shown that this was the harm.

## A lost spare is no news

When a node is killed, the other nodes' clients lose their spares. Each was told that its rest was over, then told its node what that already knew, and was answered. In a cluster of two that was 26,000 frames in the middle of the recovery, or about a twentieth of its work.
A client now tells its node only if that goes on giving it a long rest.

## Not done

| | |
|---|---|
| Opening a spare's views beforehand | Every client has a spare, so that doubles the views, their memory and their repairs. |
| Opening them at the first missed pulse | It gains at most a second, and adds the work of a whole crowd whenever a busy node stands still. |
| Ending SP7 by a heartbeat every 3 s | On Tallyboard it costs nothing: 31 heartbeats a second for 1,500 clients, against 29. But a client would then drop a node that is 1.8 s late, where it now allows 5.4, and overload would feed itself. It needs a client that asks its spare before it leaves. |
