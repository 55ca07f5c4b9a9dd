# Runs under faults and overload

These are the results of one whole soak, of the first runs of the TypeScript client under faults, and of the first engine in an overload.
[Faults](../spec/node.md) describes each fault, and when a run passes.

## The soak

| fault | | workloads | runs passed | states checked | longest stall, s | recovery, s | violations |
|---|---|---|--:|--:|--:|--:|--:|
| `kill-node` | a node crashes | Q T | 2 of 2 | 4,000 | 0.4 | 0.4 | 0 |
| `pause-node` | a node freezes for 9 s | Q T | 2 of 2 | 4,000 | 2.1 | 0.2 | 0 |
| `cut-node` | from its clients, from the log, and from both in each direction alone | Q T | 2 of 2 | 4,000 | 3.1 | 0.2 | 0 |
| `cut-from-log` | a node is cut off from the log, and must [hand its clients over](0550-a-node-that-asks-how-the-others-are.md) | Q T | 2 of 2 | 4,000 | 3.2 | 0.2 | 0 |
| `cut-from-postgres` | the same, from Postgres | Q T | 2 of 2 | 4,000 | 0.5 | 0.1 | 0 |
| `wipe-node` | a node loses its disk | Q T | 2 of 2 | 4,000 | 1.2 | 0.5 | 0 |
| `wipe-all-nodes` | every node does, so a copy is taken afresh | Q T | 2 of 2 | 4,000 | 4.9 | 0.6 | 0 |
| `stale-disk` | a node starts on an earlier image of its disk | Q T | 2 of 2 | 4,000 | 0.5 | 0.0 | 0 |
| `corrupt-disk` | bits flip in a stopped and a running node's files; a running one's are cut short | Q T | 2 of 2 | 4,000 | 1.1 | 0.6 | 0 |
| `full-disk` | a node's, then a log server's | Q T | 2 of 2 | 4,000 | 0.4 | 8.4 | 0 |
| `rolling-restart` | each node drains and restarts | Q T | 2 of 2 | 4,000 | 1.0 | 0.1 | 0 |
| `kill-tailer` | the holder of the slot, then both | Q T | 2 of 2 | 4,000 | 3.8 | 0.7 | 0 |
| `pause-tailer` | the holder freezes, and wakes without the slot | Q T | 2 of 2 | 4,000 | 0.6 | 0.2 | 0 |
| `kill-log` | each of three servers, then all | Q T | 2 of 2 | 4,000 | 4.1 | 0.8 | 0 |
| `pause-log` | each of three servers freezes | Q T | 2 of 2 | 4,000 | 0.8 | 0.2 | 0 |
| `pause-log-machine` | … together with the tailer | Q T | 2 of 2 | 4,000 | 0.8 | 0.4 | 0 |
| `wipe-log` | the log loses all that it had | Q T | 2 of 2 | 4,000 | 4.1 | 1.0 | 0 |
| `kill-records` | and a node while they are down | Q T | 2 of 2 | 4,000 | 1.2 | 0.1 | 0 |
| `wipe-records` | and a node just after | Q T | 2 of 2 | 4,000 | 1.7 | 0.2 | 0 |
| `restart-postgres` | a shutdown, then a crash | Q T | 2 of 2 | 4,000 | 3.1 | 1.0 | 0 |
| `failover-postgres` | to a synchronous standby, with commits that it never got | Q T | 2 of 2 | 4,000 | 12.5 | 5.5 | 0 |
| `lose-slot` | Levada's slot is dropped | Q T | 2 of 2 | 4,000 | 5.1 | 5.1 | 0 |
| `bad-links` | delay, loss and resets, to clients and to the log | Q T | 2 of 2 | 4,000 | 3.9 | 0.3 | 0 |
| `power-cut` | all of Levada's processes die, and start on their disks of 3 s before | Q T | 2 of 2 | 4,000 | 12.1 | 5.2 | 0 |
| `replace-machine` | a node, a log server and the tailer freeze, and are replaced by empty ones | Q T | 2 of 2 | 4,000 | 2.3 | 0.1 | 0 |
| `migrate` | columns, an index, a table and a rule come, change and go | Q T | 2 of 2 | 4,000 | 1.7 | 3.1 | 0 |
| `migrate-no-trigger` | the same, without the event trigger | Q T | **1 of 2** | 4,000 | 2.7 | 4.7 | 0 |
| `slow-clients` | some clients read 320 bytes a second; the rest must keep within 1 s | Q T | 2 of 2 | 4,000 |  |  | 0 |
| `overload` | every node gets a third of the processor time on which it fell behind | Q T | 2 of 2 | 4,000 | 26.0 | 7.5 | 0 |
| `kill-records+restart-postgres` | at the same time | Q T | 2 of 2 | 4,000 | 0.9 |  | 0 |
| `kill-records+lose-slot` |  | Q T | 2 of 2 | 4,000 | 4.2 |  | 0 |
| `wipe-records+failover-postgres` |  | Q T | 2 of 2 | 4,000 | 6.1 |  | 0 |
| `migrate+cut-node+kill-tailer` |  | Q T | 2 of 2 | 4,000 | 6.9 |  | 0 |
| `migrate+power-cut` |  | Q T | 2 of 2 | 4,000 | 16.1 |  | 0 |
| `migrate+overload` |  | Q T | 2 of 2 | 4,000 | 36.2 |  | 0 |
| `migrate+restart-postgres` | [amid its steps](0433-migrations-amid-faults-of-postgres.md) | Q T | 2 of 2 | 4,000 | 2.5 |  | 0 |
| `migrate+failover-postgres` |  | Q T | 2 of 2 | 4,000 | 4.9 |  | 0 |
| `migrate+lose-slot` |  | Q T | 2 of 2 | 4,000 | 8.1 |  | 0 |
| `migrate-no-trigger+restart-postgres` |  | Q T | 2 of 2 | 4,000 | 7.7 |  | 0 |
| `migrate-no-trigger+failover-postgres` |  | Q T | 2 of 2 | 4,000 | 6.0 |  | 0 |
| `migrate-no-trigger+lose-slot` |  | Q T | 2 of 2 | 4,000 | 5.9 |  | 0 |
| `mixed` | three sequences at once, drawn from the seed | Q T | 2 of 2 | 4,000 | 29.5 |  | 0 |
| `hostile` | no fault, but [attacks](../lab/fault/README.md#hostile-clients) | Q T | 2 of 2 | 4,000 |  |  | 0 |
| `hostile-declared` | the same, with only declared queries | Q T | 2 of 2 | 4,000 |  |  | 0 |
| `guests:kill-node` | with [TypeScript clients](../lab/fault/README.md#the-typescript-client) | Q T | 2 of 2 | 4,000 | 0.3 | 0.2 | 0 |
| `guests:cut-node` |  | Q T | 2 of 2 | 4,000 | 2.6 | 0.2 | 0 |
| `guests:pause-node` |  | Q T | 2 of 2 | 4,000 | 2.0 | 0.5 | 0 |
| `guests:wipe-records` |  | Q T | 2 of 2 | 4,000 | 0.7 |  | 0 |
| `guests:lose-slot` |  | Q T | 2 of 2 | 4,000 | 3.8 | 3.8 | 0 |
| `guests:failover-postgres` |  | Q T | 2 of 2 | 4,000 | 4.5 | 4.5 | 0 |
| `guests:migrate` |  | Q T | 2 of 2 | 4,000 | 0.6 | 0.3 | 0 |
| `guests:bad-links` |  | Q T | 2 of 2 | 4,000 | 2.8 | 0.2 | 0 |
| `guests:mixed` |  | Q T | 2 of 2 | 4,000 | 28.1 |  | 0 |

**105 of [the 106 runs](runs/soak.txt) passed, and 212,000 states were compared with SQL. None had a violation.** Q is Quaydesk, and T is Tallyboard. No run was repeated.

Tallyboard's `migrate-no-trigger` was not valid, because a migration must cost no client its socket, and one cost a client that. No answer was wrong. The lab's own processes lagged by a second at p99, as in the known issue
[P51](../docs/known-issues.md), but **we did not prove that to be the cause.** A run of each of the two soaks before failed in the same way ([820](0820-the-soak-on-the-present-core.md)).

Passing is not meeting the target. Beyond the dropped sockets, resyncs and passing refusals that a fault is meant to cause, the runs that passed had these misses:

- In 8 runs, 1,454 updates never arrived. When we last traced such misses, their clients had [stopped while behind](0511-four-doubts-traced.md).
- In 31 runs, 351 new clients were never loaded.
- In 3 runs with migrations, 15 refusals came outside a failure window.

All runs were at `2b84950`, with the seed 2. That is before the fixes of G300 and the later bugs of [850](0850-a-third-round-of-testers.md). Each had about three cores of a very busy machine, which lengthened the stalls. The scale was 0.002:
3 nodes, 400 clients and 100 commits a second, with the other scenarios and named mutators on; but `hostile` has only its own, and the guests' runs have 24 plain clients.
States are those compared with SQL; every state has its position, digest and ledger checked. A stall is the longest that a commit waited for a healthy client, the fault's own length
included; what comes with a resync is not in it. Recovery counts from when the injury was undone, and is left out where faults overlap:
there the 30 s count from the last of them. `scripts/soak.sh` prints these figures. The journal has the bugs that were found, in Levada
([111](0111-what-the-faults-found.md), [230](0230-the-four-violations.md), [430](0430-a-lock-that-meant-two-things.md)) and in the lab
([110](0110-faults-that-prove-themselves.md), [231](0231-stricter-again.md), [233](0233-a-slot-that-skipped.md), [304](0304-the-soak-again.md)).
Partitions, real power cuts and skewed clocks were tried [on separate machines](0947-the-target-on-the-second-engine.md).

## The TypeScript client

With `--guests scripts/guests.sh`, twelve [TypeScript clients](../lab/README.md#guests) navigate, write and go offline during the fault, and the checker judges them. Nine
run in Node. Three are in Chromium with IndexedDB and two tabs each, which are reloaded, closed, crashed and frozen. `make soak` has these runs as `guests:NAME`.

| fault | runs passed | times that a guest lost its node | tabs upset | states | answers shown | violations |
|---|--:|--:|--:|--:|--:|--:|
| `kill-node` | 2 of 2 | 6 | 37 | 14,999 | 19,230 | 0 |
| `cut-node` | 2 of 2 | 12 | 41 | 11,633 | 18,708 | 0 |
| `pause-node` | 2 of 2 | 4 | 37 | 14,443 | 17,774 | 0 |
| `wipe-records` | 2 of 2 | 7 | 37 | 14,039 | 18,546 | 0 |
| `lose-slot` | 2 of 2 | 18 | 37 | 13,473 | 20,488 | 0 |
| `failover-postgres` | 2 of 2 | 19 | 37 | 13,602 | 20,262 | 0 |
| `migrate` | **1 of 2** | 1 | 68 | 25,981 | 39,410 | **2** |
| `bad-links` | 2 of 2 | 30 | 37 | 11,699 | 18,000 | 0 |
| `mixed` | 2 of 2 | 91 | 111 | 31,203 | 48,923 | 0 |

No run had a wrong row, answer or write. In the one that failed, a tab's queries were never synced, because its leader had been frozen when it opened them.
That is mended in `d872c9b`, like [the other bugs that this found](0451-the-typescript-client-under-faults.md). Each fault then ran once more, `migrate` on the
seed that had failed. None had a violation, but `mixed` was **not valid**: one of its faults struck a node from which no client was dropped, 8 s after the slot had been lost.

Each fault ran once on each workload at `ead24ba`, on four busy cores: scale 0.002, 3 nodes, 24 of the lab's own clients, seeds 4 and 5. Every row of every answer
is compared with the replica and the pending writes. Each run compared 400 states with SQL, and their answers, 10,603 in all. The counts include
one Go client, and count a device's states once for each tab. The guests' waits are not measured. They call no named mutators, and their IndexedDB is a private window's, in memory.

One more run, of `kill-node`, **could not be judged**. A leader was frozen, most likely inside a transaction, so both tabs went on together when it woke, each with a socket.
Storage let only one commit, as it should, but a history could then follow only the latest socket. That was 1 of the 29 runs with frozen tabs. The checker now follows both,
but it can still [take the wrong one for the one that was stored](../lab/check/README.md).

## Overload

Quaydesk at scale 0.025 on one core that nothing else used, for 45 s, at `8b5a07f`, which is the last engine. The present one is [slower in an overload](../docs/figures.md#writes-large-changes-and-large-schemas).

```
levada-lab run --workload examples/quaydesk/workload --scale 0.025 --node-cores 1 --seconds 40 --warmup 5 --clients 9000 --commits 3600
```

| | clients | commits a second | commit p99 | open p99 | sockets lost | all current, after the load | memory | violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| what it bears | 3,000 | 1,200 | 0.44 s | 0.98 s | 0 | 3 s | 635 MB | 0 |
| a third more | 4,000 | 1,600 | 7.8 s | 1.0 s | 0 | 16 s | 863 MB | 0 |
| three times both | 9,000 | 3,600 | 67 s | 1.4 s | 6 | 82 s | 1,685 MB | 0 |
| the same, `--seed 2` | 9,000 | 3,600 | 64 s | 2.1 s | 0 | 79 s | 1,681 MB | 0 |
| on a busy machine: `86ef3ec`, seed 5 | 9,000 | 3,600 | 106 s | 3.0 s | 5 | 124 s | 1,718 MB | 0 |
| … `1dc7547`, seed 3 | 9,000 | 3,600 | 81 s | 3.1 s | 4 | 97 s | 1,511 MB | 0 |
| … `1dc7547`, seed 4 | 9,000 | 3,600 | 101 s | 4.1 s | 3 | 122 s | 1,491 MB | 0 |

The last two are with what a starved node does, and the one above them without. Two others, on too few cores for Postgres, were not valid.
At three times the load, about 2,900 commits a second were made; the rest were clients' writes that waited in the node. The six left to find a
fresher node. The fault `overload` instead freezes nodes for most of the time, often for longer than a beat, so there over half the clients
reconnect. [The journal](0193-overload.md) has a collapse, and what ended it.
