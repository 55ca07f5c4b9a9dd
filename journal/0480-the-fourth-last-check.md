# The fourth last check

Someone who wrote none of Levada, and took what is right from the documents alone, checked `90300c4`. No product code changed after it.
The runs aimed at overlaps, and at what is new: TLS, the TypeScript client and named mutators under faults, and migrations beside attacks and faults of Postgres.

**Of 58 runs, 57 passed, and none had a wrong row or patch, or a write that was lost, doubled or revived.** The other was a false alarm. Five more did not start.

## What was found

**Promise 70 can cost far more than [410](0410-a-hidden-value-steers-nothing.md) measured.** Vault is a new workload. Its users search a table of 1,200 rows by unindexed
columns, under a rule with four subqueries. With one node, 50 clients, 50 commits a second and no fault, on a busy machine, seeds 48045 and 48047 gave:

| | node's cores | commit p99, ms | honest queries refused in 35 s |
|---|--:|--:|--:|
| `ca91bdb` | 0.07, 0.07 | 12, 10 | 0, 0 |
| `90300c4` | **0.79, 0.97** | 70, 117 | **598, 591** |
| … with indexes on the searched columns (48045) | 0.06 | 11 | 0 |

The refusals say that the node is busy. We did not bisect, but such a search now runs the rule for every row before its own tests. So for a search like this one
must choose: an index makes it cheap, and makes its column guessable. Not mended.

**An attacker's other devices seem to wait until the attack ends.** In seeds 48033, 48066 and 48068 a client counted as healthy waited 46, 15 and 55 s for a commit, after a node was paused or killed,
and was current as the load stopped. In Gavel, clients beyond the 300th share a user with another. Four runs of these faults were made with such sharing (48033 twice; the second had no such wait).
In five where no two clients had one user (48064, 48065, 48067, 48069, 48070), no wait was over 7.7 s. The clients that waited kept no history, so this is an inference.
It is what "slowed and refused together" allows, but longer than those words suggest. None of the three runs failed, as the 30 s count from the last fault.

**Seed 48002 failed with 631 violations of promise 13, none real.** Gavel names a relation `seller`, like its column. The TypeScript client shows the relation in the column's place, as its types
say, and the checker missed the column. Without those queries' shown answers the same histories have no violation. Later guests had their relations renamed (¹).

**Those that did not start.** `--guests` with `--tls` dies, as the guests dial without TLS (48011). A tab's recorder failed (48032), as in the soak; `92b4be5` mends that.
Three were our own mistakes: too few clients for a pane (48007), a field that workloads lack (48020), and faults that cannot overlap (48027).

## Can the checks fail?

Seed 48000's histories passed as they were, and failed with each of these, by the promise in brackets: a rejected write reported as saved (1); a saved insert given another key (3);
a rejected insert shown again (9); a bit flipped in a last patch, with its digest mended (22); a last patch left out (22); a version that falls (6).

For promise 70 we asked 45 queries under three kinds of rule and four small budgets, before and after changing an unindexed column of every hidden row, and compared what came back.
None of the 180 differed. On `ca91bdb` 17 did, and with an indexed column 37 do, as documented.

The [second reader](0270-the-last-check-again.md) followed the histories of all runs but five, and found no wrong patch or outcome. It expects Gavel's writes to be allowed, and so complained of rejections by the lab's
mutators and during migrations, which we left to the checker. For tabs it had to learn that a leader that dies or is deposed may get patches that it never stores. None of those was shown.

## The runs

Most had three nodes, 150 to 400 clients and 50 to 100 commits a second, with `--scenario all`; Vault had 50 clients, and the guests' runs mostly 24. Three ran at once on ten cores of a busy machine.
Only the two examples are in the repository. Seed 48033 was run again to trace its wait, and 48045 and 48047 to compare; nothing was run again to make it pass.

| seed | workload | faults | with | states: with SQL, of all | passed |
|--:|---|---|---|--:|---|
| 48000 | Gavel | `kill-node,cut-node` | TLS, mutators | 1,500 of 7,621 | yes |
| 48001 | Tallyboard | `migrate` | TLS, mutators, hostile, lurking | 1,000 of 28,617 | yes |
| 48002 | Gavel | `migrate+kill-node` | guests | 1,500 of 4,989 | **no** |
| 48003 | Odd | `bad-links,slow-clients` | TLS, mutators | 1,000 of 7,103 | yes |
| 48004 | Murmur | `migrate+failover-postgres` | mutators | 1,500 of 18,809 | yes |
| 48005 | Quaydesk | `overload` | TLS, mutators | 1,000 of 9,455 | yes |
| 48006 | Orbit | `mixed` | TLS, mutators | 1,000 of 37,659 | yes |
| 48007 | Odd | `mixed` | guests | | **did not start** |
| 48008 | Gavel | `migrate-no-trigger+restart-postgres` | mutators, hostile | 1,500 of 11,244 | yes |
| 48009 | Plaza | `kill-node,pause-node` | TLS, hostile, lurking, strangers | 600 of 9,297 | yes |
| 48010 | Quaydesk | `migrate+lose-slot` | mutators, hostile | 1,000 of 27,371 | yes |
| 48011 | Tallyboard | `cut-node,kill-node` | TLS, mutators, guests | | **did not start** |
| 48012 | Huddle | `mixed` | mutators | 200 of 6,645 | yes |
| 48020 | Vault | `kill-node` | TLS, mutators | | **did not start** |
| 48021 | Vault | `kill-node` | TLS, mutators, secret | 2,000 of 6,070 | yes |
| 48022 | Gavel¹ | `migrate+kill-node` | mutators, guests | 1,500 of 4,414 | yes |
| 48023 | Vault | `migrate` | TLS, mutators, hostile, lurking | 2,000 of 6,089 | yes |
| 48024 | Vault | `migrate-no-trigger+failover-postgres` | mutators, guests | 2,000 of 3,644 | yes |
| 48025 | Vault | `mixed` | TLS, mutators, hostile | 2,000 of 4,223 | yes |
| 48026 | Vault | `migrate+overload` | TLS, mutators | 2,000 of 4,042 | yes |
| 48027 | Murmur¹ | `bad-links+kill-node,lose-slot` | guests | | **did not start** |
| 48028 | Odd | `migrate+cut-node+restart-postgres` | TLS, mutators | 1,000 of 10,274 | yes |
| 48030 | Odd¹ | `mixed` | guests | 1,000 of 2,545 | yes |
| 48031 | Vault | `mixed` | TLS, mutators, secret | 2,000 of 6,140 | yes |
| 48032 | Orbit¹ | `overload` | guests | | **did not start** |
| 48033 | Gavel | `migrate+pause-node+kill-log` | TLS, hostile | 400 of 12,172 | yes |
| 48033 | Gavel | `migrate+pause-node+kill-log` | TLS, hostile | 1,500 of 12,665 | yes |
| 48034 | Tallyboard | `slow-clients,rolling-restart,power-cut` | TLS, mutators, strangers | 1,000 of 22,663 | yes |
| 48035 | Vault | `migrate-no-trigger+lose-slot` | mutators, hostile | 2,000 of 5,252 | yes |
| 48036 | Quaydesk | `migrate+restart-postgres` | mutators, guests | 1,000 of 15,790 | yes |
| 48037 | Orbit | `migrate+bad-links` | TLS, mutators, hostile, lurking | 1,000 of 29,408 | yes |
| 48038 | Plaza | `migrate+power-cut` | TLS, mutators | 600 of 8,804 | yes |
| 48039 | Gavel | `overload+kill-tailer` | TLS, mutators, hostile | 1,500 of 4,473 | yes |
| 48040 | Murmur | `mixed` | TLS, mutators, hostile | 1,500 of 10,062 | yes |
| 48041 | Huddle | `migrate+restart-postgres` | mutators | 200 of 8,645 | yes |
| 48042 | Vault | `power-cut,wipe-records,replace-machine` | mutators, guests | 2,000 of 2,635 | yes |
| 48043 | Tallyboard | `migrate-no-trigger+failover-postgres` | TLS, mutators, hostile | 1,000 of 36,961 | yes |
| 48044 | Tallyboard | `cut-node,kill-node` | mutators, guests | 1,000 of 6,163 | yes |
| 48045 | Vault, indexed | none |  | 300 of 4,541 | yes |
| 48045 | Vault | none |  | 300 of 2,865 | yes |
| 48045 | Vault | none | `ca91bdb` | 300 of 4,196 | yes |
| 48046 | Murmur¹ | `bad-links,kill-node,lose-slot` | guests | 1,500 of 3,822 | yes |
| 48047 | Vault | none |  | 300 of 2,720 | yes |
| 48047 | Vault | none | `ca91bdb` | 300 of 3,523 | yes |
| 48050 | Orbit¹ | `overload` | guests | 1,000 of 3,575 | yes |
| 48051 | Vault, indexed | `migrate+kill-node` | TLS, mutators, hostile, lurking | 2,000 of 10,999 | yes |
| 48052 | Quaydesk | `mixed` | TLS, mutators, hostile, lurking | 1,000 of 29,728 | yes |
| 48053 | Murmur | `migrate-no-trigger+overload` | TLS, mutators | 1,500 of 15,063 | yes |
| 48054 | Vault, indexed | `migrate+pause-node+lose-slot` | mutators, guests | 2,000 of 4,442 | yes |
| 48055 | Vault | `corrupt-disk,stale-disk,wipe-node,wipe-log` | TLS, mutators | 2,000 of 3,510 | yes |
| 48056 | Vault | `migrate+failover-postgres+kill-tailer` | TLS, mutators, hostile | 2,000 of 5,281 | yes |
| 48057 | Odd | `bad-links` | TLS, mutators, hostile, lurking, strangers | 1,000 of 8,750 | yes |
| 48058 | Gavel | `migrate+restart-postgres` | TLS, mutators, hostile, embedded | 1,500 of 10,716 | yes |
| 48059 | Tallyboard | `mixed` | TLS, mutators, hostile | 1,000 of 22,558 | yes |
| 48060 | Huddle | `migrate` | TLS, hostile | 200 of 10,750 | yes |
| 48061 | Gavel¹ | `mixed` | mutators, guests | 1,500 of 4,247 | yes |
| 48062 | Plaza | `migrate+lose-slot+cut-node` | mutators | 600 of 9,832 | yes |
| 48063 | Gavel | `mixed` | TLS, mutators | 1,500 of 9,893 | yes |
| 48064 | Gavel | `migrate+pause-node+kill-log` | TLS, hostile | 1,500 of 12,596 | yes |
| 48065 | Gavel | `migrate+pause-node+kill-log` | TLS, hostile | 1,500 of 13,268 | yes |
| 48066 | Gavel | `pause-node,kill-node` | TLS, hostile | 500 of 10,195 | yes |
| 48067 | Gavel | `pause-node,kill-node` | TLS, hostile | 500 of 11,083 | yes |
| 48068 | Gavel | `migrate+pause-node+kill-log` | TLS, hostile | 400 of 31,153 | yes |
| 48069 | Gavel | `migrate+pause-node+kill-log` | TLS, hostile | 300 of 27,885 | yes |
| 48070 | Gavel | `migrate+pause-node+kill-log` | TLS, hostile | 300 of 25,706 | yes |

Without the two of `ca91bdb`, that is 775 injuries and steps of migrations, 29,066 recorded writes, and 68,200 of 687,122 states and 3,646 last states compared with SQL.
"Passed" is about answers. Each of those runs was `MISSED`: small runs miss the bounds on cores and memory, and many also had refusals, hand-overs, resyncs, or clients that left before their update came.

## The promises

The list has each promise of the project's goals, and every test that it names exists. It lacked TLS for clients, which is now in 51. The three limits above were not written down, and now are.

## What was not checked

- Speed and scale; separate machines; skewed clocks; a restore; partitioned tables; a full disk.
- Nine states in ten against SQL; those had their position, digest and ledger checked.
- The TypeScript client over TLS, and its own mutators under faults. Promise 70 by time, or while rows change.
- That a held group's drop is on time to better than the checker's 5 s; only Go tests show that.
- That each named test checks what it is named for. No test notices if `levada doctor` stops naming guessable columns, as far as we could find.
