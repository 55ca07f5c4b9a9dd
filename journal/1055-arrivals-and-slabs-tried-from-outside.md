# Arrivals, restarts and slabs, tried from outside

We tried the work of entries 1000 to 1054 on the real binary, as a user would. The machine's load was 100 to 200, and each figure is from one run.

## The heartbeat is back at 1.4 s

[1013](1013-heartbeats-and-bursts.md) moved it to 1.6 s, which saved 24% of the heartbeats, and left a late frame 400 ms in the place of 600. We stopped one of two healthy nodes for a moment, twice for each length.
Each node had about 100 clients, each of which got a patch every 5 s.

| clients that left, of about 200, in a stall of | 0.3 s (of 100) | 0.5 s | 0.6 s | 0.8 s |
|---|--:|--:|--:|--:|
| seven rounds of 200 ms, as before | 0 | 0 | 0 | 20 |
| exactly 1.6 s | 0 | 8 | 30 | 56 |
| exactly 1.4 s | 0 | 0 | 1 | 16 |

Nodes do stall for half a second, and whoever leaves then costs another node a handshake and a resume. So **we went back to 1.4 s**, and kept the exact deadline. That gives up most of the saving.

## A rolling restart drops nobody

`levada-lab run --tls --fault rolling-restart --scale 0.1 --commits 600 --clients 6000 --nodes 3 --node-cores 2 --seconds 40` on Tallyboard, with ten cores to itself and heartbeats at 1.6 s:
**no connection was dropped**, and the longest waits in the three restarts were 0.11, 0.18 and 0.46 s. The p99 meanwhile was 81 ms.
So the drops in [1053](1053-overload-attacks-and-upgrades.md) came with starved cores. We changed nothing in the drain, and did not run P51's test.

## A longer hold beside a crowd does not help

The crash of [1050](1050-why-the-crash-became-slower.md), one run after the other on the same ten cores. The commit "Hold changes longer while a crowd of arrivals waits for the cores" has the code, and the next takes it out.

| hold beside a crowd | 35 ms | 120 ms |
|---|--:|--:|
| until the last is current, s | 8.3 | 14.0 |
| the others' p99, ms | 304 | 1,272 |
| dials that timed out | 0 | 1,464 |
| p99 before the kill, ms | 143 | 230 |

The last row shows that the host was slower in the second run, so the hold may not be what made it worse. But it showed no gain, and we left it out. **The bound of 3 s is still missed.**

## No leak, and no use after free

`TestHoweverClientsLeaveTheirMemoryComesBack` has clients come and go, leave patches unread, close queries and change tokens, beside migrations, changes of access, truncations and a new epoch.
After each round the new metric `slab_used_bytes` must be exactly 0. It is, also with invariants and with the race detector. With one release taken out of the registry, the test fails with 2.8 MB left.
We did not make an engine panic, though a new epoch ends one by the same code.

| a node's anonymous memory, with 80 clients of 3 MB each | MiB |
|---|--:|
| before they come | 97 |
| while they are there; slabs are 250 of it | 1,019 |
| from 20 to 200 s after they have left | 760 |
| from 220 s | 45 |

We first took the third row for a leak. Slabs go back at once. The rest is Go's heap, with 200 MB of pooled frames. That needs two collections, and an idle node makes one in 110 s.

## Runs under faults

All had three nodes at scale 0.002. No run that reached the checker had a wrong answer, and none reported a race.

| binary | faults | outcome |
|---|---|---|
| plain | `migrate`, `kill-node`; all scenarios, 5% churn | passed |
| invariants | the same, on three shared cores | no violation, but **failed**: migrations took up to 139 s, of the 30 allowed |
| race and invariants | `migrate`, `rolling-restart` | stopped by us, over a minute behind |
| plain | `kill-node`, `cut-from-log`, `rolling-restart`; Quaydesk | passed |
| race and invariants | the same | **failed**: 4 clients had not left the node that was cut off |
| race | `rolling-restart`, `migrate`; Quaydesk | no violation; 30 updates counted as never arrived |
| plain | `kill-node`, `pause-node`, `cut-from-log`, `rolling-restart`; TypeScript guests | passed |
| invariants | the same, on three shared cores, twice | **failed**: a tab could not store a write |

We put the first two failures down to binaries that are many times slower, on starved cores, and did not prove it. In the last, the client said that another tab held the database, and told the app that the write was not kept, [as designed](0906-a-leader-that-sleeps.md).
It waits 15 s for that, and the lab freezes a tab for 14 s, so a late thaw would explain it. That is not proved either.

## The replaced tests of admission

But for the second, we took the guarded line out of the code, to see whether a test then fails.

| test | finding |
|---|---|
| giving way | The controller's test is as strict. Nothing tested that the engine's lateness reaches the controller; a test now does. |
| front of the line | By reading, stricter about asking for keys. But a record is now fetched for everybody in line, which can be 32 KB for each of 16,384. |
| newest first | Without the yield, the successor failed in 10 of 11 runs, and the old test in 10 of 10. |
| send-on | It now also covers a client that has uploaded its keys, and waits for its second turn. |
| a resume counts as a join | It no longer covered a client that never has a turn. That case has its own test again. |
