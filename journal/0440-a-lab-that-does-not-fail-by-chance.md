# A lab that does not fail by chance

**Problem.** One run of [the last soak](0304-the-soak-again.md) broke promise 12 because the lab's own client stood still between recording a `close` and sending it.
And `make test` has eleven runs of the lab, each of which fails on any violation and on any proof that is missing. So we read every such condition, and asked what
a healthy system on a busy machine could do to it. Only the first row below had been seen to fail; the others are from reading. All are in `a545f83`.

| it could fail when | now |
|---|---|
| a `close` left late | The lab reads what its client writes to the socket, and records when the last byte of each `close` has gone. One that never leaves still counts from its recording, at the end. |
| earlier faults overran, so a later one came after the writers had stopped, and "had no effect" | The load goes on until the last fault is over. That is stricter: `overload` used to spend its last 12 s with no load, and `migrate` its last steps. |
| a node that had just woken was picked for the next fault, by its count of sockets that clients had long left | It is picked by the healthy clients that the load has there. |
| a node was 2 s behind at the very end, with only a new row to send | The 2 s count from when every node has the last commit. |
| a client was handed over between the lab's last look and its end | Its history ends in the same step as that look. |

**Not taken:** to time each frame by the earliest moment at which it can have arrived. It would end "not valid" for a client that lags, but would pass in silence
a late drop that such lag hid. A grace period that starts at the answer to a later `open` was [turned down before](0231-stricter-again.md).

## Built, and taken back

A script froze all of a test's processes, or just Postgres, for 0.8 to 2.5 s, every 2 to 7 s. The four shortest runs were each made six times, on three busy cores.

| | failed, of 24 | for |
|---|--:|---|
| before | 4 | the generators, twice; the wait beside slow clients; and a test that wants no miss and the hot row |
| `a545f83` also counted a write under the second in which it was due, and left standstills out of the wait beside slow clients | 2 | a standstill over the last seconds; sockets dropped by clients that had been frozen between two beats |
| `27ceefb` also left standstills out of a short run's rates, and passed over such sockets in the tests | 0 | |

Each needed the lab's own slot or probe as evidence, but for the first. Their reviewer showed that they were exemptions all the same: a bug of Levada's that stalled Postgres or starved the load
would have been excused for up to half a short run. The target says that a generator which falls short fails a run, and that a dropped connection is a miss. **So all four are undone.** The report only warns of a standstill.
Two runs are longer instead, which makes their rates count for more: that of the parts apart had two calm seconds and one hot row, and the rolling restart had one calm second.

`a545f83` also paid for an overloaded node's overlong run in freezes of at most a second, or of what its share called for, in place of one of up to 10 s. Below a thousandth of a core, where the short test
runs, that never paid the debt, so the node got more than its share. A second reviewer saw that, and it is undone too.

**What is left.** A machine that stands still for a second or two at the wrong moment still fails a short run, with that warning. The load of the overload test is so light that a node gets
down to a 3,800th of a core, in freezes of 3.8 s or more, against the 5 s that a drop may be late. With the old freezes and the longer load, it passed 40 of 40 runs, ten at a time on three cores.
