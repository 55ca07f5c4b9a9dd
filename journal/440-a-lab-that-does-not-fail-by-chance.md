# A lab that does not fail by chance

**Problem.** One run of [the last soak](304-the-soak-again.md) broke promise 12 because the lab's own client stood still between recording a `close` and sending it.
And `make test` has eleven runs of the lab, each of which fails on any violation and on any proof that is missing. So we read every such condition, and asked what
a healthy system on a busy machine could do to it. Only the first row below had been seen to fail; the others are from reading. All are in `a545f83`.

| it could fail when | now |
|---|---|
| a `close` left late | The lab reads what its client writes to the socket, and records when the last byte of each `close` has gone. One that never leaves still counts from its recording, at the end. |
| earlier faults overran, so a later one came after the writers had stopped, and "had no effect" | The load goes on until the last fault is over. That is stricter: `overload` used to spend its last 12 s with no load, and `migrate` its last steps. |
| a node that had just woken was picked for the next fault, by its count of sockets that clients had long left | It is picked by the healthy clients that the load has there. |
| a node was 2 s behind at the very end, with only a new row to send | The 2 s count from when every node has the last commit. |
| a client was handed over between the lab's last look and its end | Its history ends in the same step as that look. |
| Postgres stood still for the one calm second of a short run, and "the generator fell short" | A write that was made counts under the second in which it was due. |
| the disk or the machine stood still for 1.2 s beside slow clients | That proof leaves out seconds in which the lab's own slot or probe waited over 0.5 s, and fails if those are most. No other figure does. |
| the lab overslept while an overloaded node ran, and froze it for up to 10 s to make up | The debt is paid in freezes of at most a second, or of what the share itself calls for. |

**Not taken:** to time each frame by the earliest moment at which it can have arrived. It would end "not valid" for a client that lags, but would pass in silence
a late drop that such lag hid. A grace period that starts at the answer to a later `open` was [turned down before](231-stricter-again.md).

## Stopping the machine

To test that reading, a script froze all of a test's processes, or just Postgres, for 0.8 to 2.5 s, every 2 to 7 s. The four shortest runs were each made six times, on three busy cores.

| | failed, of 24 | for |
|---|--:|---|
| before | 4 | the generators, twice; the wait beside slow clients; and a test that wants no miss and the hot row |
| `a545f83` | 2 | a standstill over the last seconds, whose writes were never made; sockets dropped by clients that had been frozen for 2.3 s between two beats |
| now | 0 | |

So a run of under a minute also leaves standstills out of the generators' rates, unless they are most of it. A run that measures is counted as before. And the tests that want no miss
pass over sockets that were lost while the load's own probe shows it stopped. The report still counts those. So few runs show little but the causes; all eleven also passed once under such stops.

**These are exemptions,** as their reviewer said, and not the same test measured better. In a short run, a bug of Levada's that stalled Postgres or starved the load would be excused for up to half
of it. We accept that because each needs the lab's own probe as evidence, and none touches the check of an answer.

**What is left.** A node that alone is stopped for 1.8 s between two beats loses its sockets, and those tests fail, as they should. The load of the overload test is so light that a node gets
down to a 3,800th of a core, in freezes of 3.8 s, against the 5 s that a drop may be late. It passed 30 of 30 runs, six at a time on three cores.
