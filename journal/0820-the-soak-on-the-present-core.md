# 820. The soak on the present core, and a second look at changed checks

**49 of 54 runs passed.** [soak-earlier.txt](runs/soak-earlier.txt) has each verdict, and [the table](../spec/node.md) is now of a later soak. No run was repeated.
There was no time for the other 52 runs. Six runs were at `332f124`, and the rest at `be7606b`, which has the mended checker and [P50](bugs/P50-a-token-expired-while-its-client-waited.md).

## The runs that failed

**`migrate` on Tallyboard, and `migrate+restart-postgres` on Quaydesk,** had 48 and 3 violations of promises 13 and 9. Since [K11](bugs/K11-a-write-that-names-a-new-column.md), a client shows a pending write without the columns that its replica lacks.
The checker still expected nothing of that write to be shown. It now demands the new answer, as exactly. We gave it the kept histories of both runs, and it found no violation. That check compared 100 states with SQL, but every shown row with its replica.

**`migrate-no-trigger` on Quaydesk** was not valid: three clients left their nodes, in the seconds after `ticket` was retyped. Two of them have histories. They were on different nodes, and heard nothing for 2.0 and 2.1 s, while other clients there got patches.
Other sockets of all three nodes went up to 1.56 s without the heartbeat that is due after 1.4 s, so the heartbeats seem to have been late everywhere at once. The load processes lagged by 470 ms at p99, and Postgres or the lab stood still in seven seconds.
That points to the cores. But the nodes also withheld four heartbeats during the run, as they do when they owe a drop, and we cannot tell from whom. **The cause is not proved,** and nothing was changed for it.
- Tallyboard's `migrate-no-trigger+restart-postgres` ended before it was checked. A crash amid a migration ended the epoch, as it may without the trigger, but the lab misread the reasons in the log, whose line had gained a field.
  That is mended, and the run was not repeated.
- Quaydesk's `guests:wipe-records` ended before it was checked, since no client was asked for its content after the records were wiped. Only six had lost their node, and they may all have given it in their hellos. **We did not trace that.**

**One figure stands out in a run that passed.** `pause-node` had a stall of 8.9 s, where the soak before had 2.1. Its report counts one client that had just arrived and was first given a version over 5 s old.
Most likely the frozen node answered it on waking, before it had caught up. We did not trace that.

## Changes to the checks, read by someone who did not make them

| change | verdict |
|---|---|
| `keeps-the-epoch` passed over a rewound client's name for the epoch. | **Looser:** any name was excused on all devices, once one welcome had called it rewound. Now only that device is excused, and only for a name of the same epoch. We tried both kinds in an edited record. |
| The checker passed over an operation's `keep`. | **Looser:** a client could lose or change one that the app had given. That is compared again, and an added one must name columns of the operation. |
| Twins that differ run again on the same clock. | As strict, but for the length of a step, which is not promised. Every difference that remains fails. |
| `overloaded` is excused if it speaks of memory. | Stricter than before, when all were excused. Only the two refusals for memory have the word, and the simulation checks their cause. |
| `TestARecordIsNotUsedInAnotherEpoch` | Stricter: it has its old case, and another. |
| Six bounds on costs | Each is added or tighter. They are still above those of `18a7216`, as [810](0810-the-checks-compared-with-their-past.md) says. |
| Four plants strike sooner, or more often. | No verdict changed. The two late plants no longer show that a single late row is caught. |
| The check's Web Locks are granted in a later task. | That is nearer to a browser, and excuses nothing. |

## The crash at seed 270729

We ran `shapes` with `late-detach` and that seed eight more times, with a build that has `invariants`, on busy cores. No process ended by itself. [That crash](0800-runs-of-the-black-box-check.md) is still unexplained.
