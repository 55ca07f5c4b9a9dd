# Hiding the death of a tailer or a log server

**Problem.** No single death outside Postgres should delay a client by over 1 s. At the full target the tailer's took 1.5 s, its machine's
silent death 3.7 s, and a log machine's 2.9 s ([947](0947-the-target-on-the-second-engine.md)). Taking over cannot be made quick enough: Postgres
must first give up on the holder, and then decode the WAL again. [020](0020-delivery-beside-the-stream.md) had left two tailers unbuilt, for fear of a second slot's WAL.

**The second slot is a temporary copy of the first** (`575b978`). Postgres drops it with its connection, and ends that after 2 s of silence,
so it cannot leak, and `uninstall` and failover need not know of it. A copy waits for no open transaction, and starts where a new
first tailer would, so both make the same of the stream. Its name is the lock for the job. The second stores nothing and decides nothing: the
epoch stays tied to one slot. One thing was needed for that: a tailer that mints an epoch first puts an end mark in the stream, or
the second could read the next publication as the old epoch's.

**The second speaks only when the first is late** (`9e9d7a0`): silent for 250 ms, or without a batch that the second has had for that long.
No tailer sends what it has already heard, so a new first replays its slot in silence. A live batch names where to ask its sender,
and a reader that holds parts of a large commit keeps asking that one. Standbys on another machine than the first get the job sooner.

**A connection to each server.** Tailers now send a pulse every 100 ms. A process that hears nothing for 300 ms listens on the next
server too, and a tailer sends there again what it has not heard. It goes back when its own server speaks. Listening on two all the time would
double what the servers send, which is what limits [the number of readers](0201-a-thousand-readers.md).

`BenchmarkDelivery` in `internal/follow`: three log servers, two tailers, five followers, 1,000 commits a second. Frozen is SIGSTOP. The
longest time that any follower had no tick, in ms, over two runs side by side on a very busy machine; each log server is frozen in each run.

| | one tailer, pings (`575b978`) | **two, the second waits** | two, the second never waits |
|---|---|---|---|
| peace: p99 of commit to tick | 7.4, 7.7 | 6.9, 7.4 | 7.5, 8.2 |
| tailer killed | 630, 701 | 269, 289 | 22, 27 |
| tailer frozen | 1,961, 1,993 | 253, 269 | 30, 35 |
| a log server frozen | 1,320 to 2,139 | 302 to 608 | 27 to 610 |
| a log server and the tailer | 1,930 to 2,089 | 307 to 330 | 305 to 326 |

The last column is the middle one with `speaking` always true. It hides the tailer better, and we still did not keep it. A second that hears the first
late because the servers are overloaded would send everything again, at the worst time; the one that waits stays silent while the first's commits come at all.
That is reasoned, not measured. The stalls of 600 ms were probably processes that had grown slower to move, after deaths 12 s apart (201); that now takes more.

**The cost,** at 3,000 Tallyboard commits a second, once, on that machine: 0.08 cores for the second tailer against 0.12 for the first, as it reads
its socket only every 20 ms; 0.16 cores more in Postgres; and two more connections from each node to the log. Nodes hear two more messages a second.

**With the checker** (3 nodes, 600 clients, 300 commits a second), `kill-tailer`, `pause-tailer`, `kill-log`, and the new `pause-log` and
`pause-log-machine` gave no violation and no miss in two runs. After a single death, no second's p99 was over 600 ms.
Three windows had a longest sample of 1.8 to 3.9 s, with the p99 of those seconds at 41 to 311 ms. We looked for a stuck reader and found none; one such sample, of 1.1 s,
was outside any fault. We take them for rows that came into a client's view, which the lab counts from an earlier commit ([123](0123-what-the-target-runs-left.md)), but did not trace them.

A third run, of `pause-log-machine` and then the faults of Postgres, power and disks, had no violation either; its three stalls were 0.30 to 0.33 s.

**At 200,000 clients on separate machines,** the worst p99 of a second was 773 ms when the slot's holder was killed (1.5 s before), and 412 and 378 ms when a machine
with a log server and a tailer was cut off (2.9 and 3.7 s before). In most seconds it is 200 to 300.

**Left open.** After a takeover there is no second tailer for 2 to 4 s, and a death then costs what it did. A tailer that is cut off
from Postgres still sends pulses, so standbys go by whether its version advances.
