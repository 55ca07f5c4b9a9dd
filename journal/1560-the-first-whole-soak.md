# 1560. The first whole soak

`scripts/soak.sh` ran all of its 108 runs at `52e182b0`, with seed 1, four at a time on 12 cores, in 73 minutes. **103 passed, and 5 failed.**
The checker judged 105 runs and 210,000 states, and found no wrong answer. The other three runs ended before their check.

No run met every goal for speed and memory: all 103 say `MISSED`. A first start of this soak was abandoned after 9 runs, because Postgres's package was upgraded under it. We count none of those.

## The five failures

| run | what failed | cause |
|---|---|---|
| `guests:migrate`, Tallyboard | A tab did not store a write. Unchecked. | SK1, open |
| `guests:migrate`, Quaydesk | A tab went on in memory, and never learned of another's write. Unchecked. | SK1, open |
| `guests:lose-slot`, Quaydesk | Two guests reported failed storage, which counts against promise 22. | SK1, open |
| `guests:failover-postgres`, Quaydesk | One did. | SK1, open |
| `migrate+power-cut`, Quaydesk | A node read an empty `levada.json` at its start. Unchecked. | [the lab rewrote that file in place](bugs/SK2-the-lab-rewrote-its-configuration-in-place.md) |

We ran each once more at `548e9d4d`, before either fix, at most three at a time on 12 cores that other work could use too. All five passed. Those runs replace none.

### SK1: tabs that gave up their storage

In all four, a tab said that "another tab holds the database, and does not answer". A client says that when the tab ahead of it has run no timer for 15 s inside a transaction.
A tab of the lab records each line with a synchronous request. The event loop that answered also ran the nine guests in Node, which filled it. [1251](1251-the-soak-on-the-flat-engine.md) had traced such stops to the recorder.
In `guests:lose-slot`, all six tabs showed nothing for 18 s or more, until just after the load had ended, while the guest in Node that we looked at was never over 0.5 s behind its frames.

The guests in Node now have [a process of their own](bugs/SK1-the-labs-tabs-waited-for-its-other-guests.md). The limits, freezes, orders and seed are as they were. This is `guests:lose-slot` on Quaydesk, with the nodes and the client of `548e9d4d`:

| runs that passed | one process | two |
|---|--:|--:|
| on three cores | 1 of 1 | 1 of 1 |
| on three cores, with four busy loops beside it for 65 s | 1 of 3 | 3 of 3 |

Two guesses were wrong:

- That [N16's fix](bugs/N16-a-tab-gave-up-storage-behind-a-slow-one.md), which the soak's build lacked, would be enough. The failed runs in this table have it.
- That the busy program woke a frozen tab late. By the tab's own clock, which a run now prints, no freeze of 14 s took over 14.1 s, in the failed runs either.

**That narrows the failure, and does not end it.** With both changes on top of `37f45070`, we ran the other four at once on 12 shared cores, at a load of over 100 on the machine's 32.
Three passed. `guests:migrate` on Tallyboard failed as before, with no wrong answer. That guest's leading tab showed nothing for 23 s, though no freeze took over 14.1 s.
A freeze leaves a tab only a second of the client's 15, and its requests to the recorder may use that up. We have not shown that, nor ruled out a fault of the client.

## Slow recoveries

A report counts a recovery from the fault's start, so the fault's own length is part of it. By that count 37 of the 103 runs missed the goal of 8 s. These took over 20 s:

| run | from the fault's start, s | what we know |
|---|--:|---|
| `rolling-restart` | 56.6; 56.7 | One node's restart took that long, which is [the cost of D15's drain](bugs/D15-a-drain-gave-up-after-five-seconds.md). The longest stall was 1.4 s. |
| `mixed` | 52.1; 57 | Faults overlap, and each counts until all clients are current. On Quaydesk, 21 faults began in the first minute. The longest stall was 29 s. |
| `guests:mixed` | 31.8; 32.1 | Faults overlap here too. The longest stall was 28 s. |
| `overload` | 36.8; 36.2 | At most 8.2 s of that came after the overload. |
| `migrate+overload` | 26; 34.6 | We did not look into it. |
| `full-disk`, Tallyboard | 21.8 | At most 8.7 s of that came after the disk had room. |
| `migrate+power-cut`, Tallyboard | 21.4 | We did not look into it. |

## Every run

Each fault ran on Tallyboard and on Quaydesk. Here a recovery counts from the fault's end. The three violations are the guests' reports above.

| fault | runs | passed | states checked | longest stall, s | recovery, s | violations |
|---|--:|--:|--:|--:|--:|--:|
| `bad-links` | 2 | 2 | 4000 | 6 | 0.3 | 0 |
| `corrupt-disk` | 2 | 2 | 4000 | 1.4 | 0.2 | 0 |
| `cut-from-log` | 2 | 2 | 4000 | 2.8 | 0.1 | 0 |
| `cut-from-postgres` | 2 | 2 | 4000 | 0.4 | 0.1 | 0 |
| `cut-node` | 2 | 2 | 4000 | 4.9 | 0.2 | 0 |
| `failover-postgres` | 2 | 2 | 4000 | 1.6 | 1.6 | 0 |
| `full-disk` | 2 | 2 | 4000 | 0.5 | 8.7 | 0 |
| `guests:bad-links` | 2 | 2 | 4000 | 3.5 | 0.3 | 0 |
| `guests:cut-node` | 2 | 2 | 4000 | 2.6 | 0.2 | 0 |
| `guests:failover-postgres` | 2 | 1 | 4000 | 1.6 | 1.6 | 1 |
| `guests:kill-node` | 2 | 2 | 4000 | 0.1 | 0.3 | 0 |
| `guests:lose-slot` | 2 | 1 | 4000 | 2 | 2.1 | 2 |
| `guests:migrate` | 2 | 0 | 0 | | | |
| `guests:mixed` | 2 | 2 | 4000 | 27.7 | 32 | 0 |
| `guests:pause-node` | 2 | 2 | 4000 | 2 | 0.4 | 0 |
| `guests:wipe-records` | 2 | 2 | 4000 | 0.5 | 0 | 0 |
| `hostile` | 2 | 2 | 4000 | 0 | 0 | 0 |
| `hostile-declared` | 2 | 2 | 4000 | 0 | 0 | 0 |
| `kill-log` | 2 | 2 | 4000 | 3.8 | 0.7 | 0 |
| `kill-node` | 2 | 2 | 4000 | 0.3 | 0.3 | 0 |
| `kill-records` | 2 | 2 | 4000 | 0.7 | 0.1 | 0 |
| `kill-records+lose-slot` | 2 | 2 | 4000 | 2.1 | 2 | 0 |
| `kill-records+restart-postgres` | 2 | 2 | 4000 | 0.8 | 0.7 | 0 |
| `kill-tailer` | 2 | 2 | 4000 | 3.5 | 0.5 | 0 |
| `lose-slot` | 2 | 2 | 4000 | 2 | 1.9 | 0 |
| `migrate` | 2 | 2 | 4000 | 1.4 | 2.1 | 0 |
| `migrate+cut-node+kill-tailer` | 2 | 2 | 4000 | 6.4 | 4.3 | 0 |
| `migrate+failover-postgres` | 2 | 2 | 4000 | 2.5 | 4.2 | 0 |
| `migrate+lose-slot` | 2 | 2 | 4000 | 3.7 | 5.6 | 0 |
| `migrate+overload` | 2 | 2 | 4000 | 33.6 | 26.3 | 0 |
| `migrate+power-cut` | 2 | 1 | 2000 | 13.8 | 16.6 | 0 |
| `migrate+restart-postgres` | 2 | 2 | 4000 | 3.5 | 3.9 | 0 |
| `migrate-no-trigger` | 2 | 2 | 4000 | 2.5 | 1.7 | 0 |
| `migrate-no-trigger+failover-postgres` | 2 | 2 | 4000 | 7.2 | 5.1 | 0 |
| `migrate-no-trigger+lose-slot` | 2 | 2 | 4000 | 3.1 | 4.2 | 0 |
| `migrate-no-trigger+restart-postgres` | 2 | 2 | 4000 | 7.4 | 5.7 | 0 |
| `mixed` | 2 | 2 | 4000 | 29.1 | 52.5 | 0 |
| `new-epoch` | 2 | 2 | 4000 | 4.6 | 3.6 | 0 |
| `overload` | 2 | 2 | 4000 | 28.2 | 8.2 | 0 |
| `pause-log` | 2 | 2 | 4000 | 0.4 | 0 | 0 |
| `pause-log-machine` | 2 | 2 | 4000 | 0.4 | 0.3 | 0 |
| `pause-node` | 2 | 2 | 4000 | 8 | 0.3 | 0 |
| `pause-tailer` | 2 | 2 | 4000 | 0.3 | 0.1 | 0 |
| `power-cut` | 2 | 2 | 4000 | 14.3 | 4.8 | 0 |
| `replace-machine` | 2 | 2 | 4000 | 2.1 | 0 | 0 |
| `restart-postgres` | 2 | 2 | 4000 | 3 | 0.5 | 0 |
| `rolling-restart` | 2 | 2 | 4000 | 1.4 | 0.2 | 0 |
| `slow-clients` | 2 | 2 | 4000 | 0.1 | 0 | 0 |
| `stale-disk` | 2 | 2 | 4000 | 0.6 | 0.1 | 0 |
| `wipe-all-nodes` | 2 | 2 | 4000 | 5.6 | 1.6 | 0 |
| `wipe-log` | 2 | 2 | 4000 | 3.9 | 0.8 | 0 |
| `wipe-node` | 2 | 2 | 4000 | 1 | 0.4 | 0 |
| `wipe-records` | 2 | 2 | 4000 | 1.1 | 0 | 0 |
| `wipe-records+failover-postgres` | 2 | 2 | 4000 | 1.9 | 6.8 | 0 |

## The soak's other two parts

These first ran at `f057d1b2`, side by side and beside other tests, on five cores.

| test | seeds | result |
|---|---|---|
| `TestRandomTransactions` | 1 to 60, with four rounds each | All passed, in 12 minutes. |
| `TestRandomLongLives` | 6,000 from 100900000 | All passed, in 43 minutes of CPU, with 860,561 commits and 4.7 million answers. |
| `TestWholeNodeUnderLoad` | 103 rounds of six, from 100900000 | **101 passed, and 2 failed.** Neither had a wrong answer. |

That test stops at a failure, so we started it again at the next round. Its last 22 rounds ran on `73033114` with the fix of SK3.

| round | what failed | cause |
|---|---|---|
| 100900156 | A client was called stuck. | The test's: [SK3](bugs/SK3-the-reference-used-up-a-live-cases-minute.md) |
| 100900480 | A declared query was refused. | The product's: [SK4](bugs/SK4-a-declared-negative-zero-was-refused.md) |

Both rounds pass with their fixes.

## After the last fixes

At `2296fa24`, 107 of the 108 fault runs passed. `migrate-no-trigger` on Tallyboard cost some clients their sockets at a load of about 200, as in P51, and passed with room. We stopped the soak after 78 runs, and made the others with more room.

`make mutants` at `e5d8536b`, with `-seed 69`, caught all 50 mutants, and its 18 controls passed.
