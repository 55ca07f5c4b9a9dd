# A check of the frozen product under faults

Someone who wrote none of Levada listed its promises about answers and writes, and checked what clients sent and were sent while nodes failed under load.
A first round ran at `1a781d4` and `0bc82c9`. **The round that counts ran at `1d4d339`,** after the last change to the product, on new seeds. All runs were small and shared one busy machine, so they say nothing about speed.

**At `1d4d339` no client had a wrong row or answer, and no write was lost, doubled or shown after its rejection.** One of the 34 runs of the lab failed, because a drain disconnected one client.
The first round found one wrong answer, in the Go client, which is mended.

| at `1d4d339` | runs | checked | violations |
|---|--:|---|--:|
| the lab, with faults | 34 | 559,658 states, of which 43,700 with SQL; 29,532 spot checks; 25,279 writes | 0 |
| a second recorder, with faults and 29 restores | 4 | all 4,247,760 answers in 206,375 states; 4,542 writes | 0 |
| the simulation's five random tests, from seed 650000 | 25,000 cases | every state, and every tenth case with Postgres | 0 |

## What failed

**The Go client showed a row with its former columns** (promises 5 and 80; mended in `4d389a6`). A column was hidden in some row by its family's rule, and was NULL there. New rules then moved it to the base family.
The node sent the right pieces, but the row had the same bytes as before, so `replica.Equal` said that the answer had not changed, and the app still saw no such column. Equal bytes now count only within one schema.
`TestRandomFamilies -first 621870` found it, and the shrunk case is kept as `a-hidden-null-joins-the-base-family.json`. The TypeScript client makes every answer anew under a new schema.

The other failures are **not mended**:

- **A drain disconnected one client of 2,777** (promise 34; seed 62232, at `1d4d339`). The client gave up on a node that "did not answer in time". The run had 6,000 clients on ten cores that other jobs shared, and the lab warned that it had itself stood still in three seconds.
  That is the likely cause, but we have not proved it. Two further seeds, on eleven cores each, disconnected nobody in six drains. They do not replace the failed run.
- **Longview recovered too slowly, and its drains disconnected clients** (seed 62107, at `1a781d4`). Its nodes were built with the tag `invariants`, and so recounted a whole replica for each patch, on a machine at a load of about 150.
  The same seed passed at `0bc82c9` with the shipped build.
- **An assertion ended all three nodes** (seed 62102, at `1a781d4`): "a row is counted 2 times, but shown 1 times". We ran it again with more output. A view on the old schema held one row in two places with the same cells, but in one of them
  with the version of the backfill that had just replaced its table. No answer is wrong, since no client resumes from such a view. The assertion compares versions too, which is right for all other views, so we left it.
  The shipped build lacks it, but **a build with `invariants` can crash after a backfill**, and so no later run of ours combined the two.
- **The guests' program ended with "a tab never learned of write 1"** (seed 62105, at `1a781d4`), before the checker ran. [Another such failure](0703-the-slowest-search-and-count.md) was traced to tabs that starve while they record their frames, and this one came at a like load.
  We could not make it recur, so we have not traced it. We tried five more runs of Films, four of them on too few cores; three of those were not valid, as recovery took 34 to 36 s.
  The soak had the same failure with `failover-postgres`, which then passed with guests in six trial runs, and in four at `1d4d339`. The trial runs had extra output, and their reports are not kept.
- **Both tests of twins fail on seed 641898** (promise 70; one of 3,000 new seeds, at `0bc82c9`). One twin hears that a closed query is dropped two steps before the other does, and nothing else differs. Hidden rows may change how long
  a step takes, which [is not promised](../spec/promises.md#what-is-not-promised), and here the grace period ended between the two. The tests compare step by step, so they are too strict for that seed.
- Seed 62114 was not valid through a mistake of ours: the scenario `lurking` does not take place on Films. It passed without that scenario.

## Is each promise checked against the record?

| promises | by the lab's checker | by the second recorder |
|---|---|---|
| A write is saved only if committed, at most once, in order, and is not lost (1 to 3, 18 to 20, 26, 31). | Yes, for every write of a full client. | Yes, also through restores (32). |
| A rejected write is never shown again, and pending ones are shown on top (9, 13). | Yes. | Only in states with no pending write. |
| A replica is one version, with the right answers (4, 5, 46, 66, 79, 80). | In a sample of states: here one in 13. | Every answer of every state. |
| It has no row that is needless or forbidden (11, 17). | In that sample, and in spot checks. | No: it sees only answers. |
| The version never falls, and no patch is wrong (6, 8, 37). | Every state, but never through a restore. | Yes, also through restores. |
| New claims take effect in one patch (24). | Yes, but its clients seldom change theirs. | Yes, about every 13 s for each client. |
| Clients converge, and closed queries are dropped on time (12, 22, 23). | Yes. | Only that they converge. |
| A refusal was needed (10, 77). | Not for a budget or an overload. | No. |
| Times, and the bytes of a resume (7, 14, 16). | They are reported, and fail no run. | No. |

## The second recorder

`TestEveryRecordedState` in `e2e` covers the two largest gaps: restores, and the states that the lab does not draw. It runs only when asked:

```sh
go test ./e2e -run TestEveryRecordedState -v -recorded-for 3m -recorded-seed 11
```

Triggers put all transactions in one order, and log what each did. Every client syncs a row that names the latest transaction, so each state says which commit it claims to be. After the run, a model replays the log, which forks at each restore,
and answers twelve kinds of query by hand-written loops. They have limits, relations, nested and negated subqueries, search, aggregates and a hidden column, under a rule that both grants and denies.
Sixteen clients keep 6 to 90 of them open, and some lists have about 512 rows, so groups cross the sizes at which their directory works in another way.
Meanwhile nodes crash, freeze, drain and lose their disks, the tailer, the log and Postgres fail, and a column is backfilled. Postgres is restored from a backup, with the tailer alone, with the log too, or with every node as well.

The runs at `1d4d339` had seeds 11 to 14, and their restores lost 6,332 commits. Three earlier runs also passed. The test can fail: it reported 27,037 violations when a subquery's changed row was followed back to too few parents,
and 167 when a group looked for a row only in its first 64 views.

## The lab's runs

Unless the table says otherwise, a run had three nodes, 200 clients, 100 commits a second and scale 0.004, with clients that misbehave and named mutators. Films had 120 clients, and runs with TypeScript clients had 40 others.
Runs with attackers or TypeScript clients had no mutators. "Passed" is about answers: every such run was `MISSED`, as small runs are on cores and memory. At `1d4d339`, 20 runs also took over 8 s to recover, and 12 resent more than their bound.
Commit `ee4c080f` has the reports, as `docs/runs/check-SEED-COMMIT.json`, without their nodes' counters and their histograms, and but for 62232 without their timelines.

| commit | seed | workload | faults | with | states: with SQL, of all | passed |
|---|--:|---|---|---|--:|---|
| `1a781d4` | 62101 | Murmurwell | `kill-node,pause-node` | invariants | 1,000 of 11,869 | yes |
| `1a781d4` | 62102 | Films | `migrate+kill-node` | invariants | 4,000 of 22,082 | **not valid** |
| `1a781d4` | 62103 | Quillnest, extended | `migrate+kill-node` | TLS | 1,000 of 7,831 | yes |
| `1a781d4` | 62104 | Silverfold | `lose-slot,stale-disk` | invariants | 1,000 of 3,673 | yes |
| `1a781d4` | 62105 | Films | `kill-node,cut-node` | TypeScript, TLS |  | **no report** |
| `1a781d4` | 62106 | Murmurwell | `mixed` |  | 1,000 of 8,881 | yes |
| `1a781d4` | 62107 | Longview | `wipe-node,rolling-restart` | invariants | 1,000 of 4,781 | **not valid** |
| `1a781d4` | 62108 | Tallyboard | `failover-postgres,kill-log` | TLS | 1,000 of 5,863 | yes |
| `1a781d4` | 62109 | Quaydesk | `migrate+power-cut` |  | 1,000 of 18,664 | yes |
| `1a781d4` | 62110 | Quillnest, extended | `mixed` | invariants | 1,000 of 5,600 | yes |
| `1a781d4` | 62111 | Silverfold | `migrate+overload` |  | 1,000 of 7,993 | yes |
| `1a781d4` | 62112 | Murmurwell | `kill-node` | attackers | 1,000 of 11,725 | yes |
| `1a781d4` | 62113 | Quillnest, extended | `lose-slot,pause-node` | TypeScript | 1,000 of 2,433 | yes |
| `1a781d4` | 62114 | Films | `wipe-records,wipe-all-nodes,kill-tailer` | attackers, invariants | 4,000 of 14,214 | **not valid** |
| `0bc82c9` | 62107 | Longview | `wipe-node,rolling-restart` |  | 300 of 11,208 | yes |
| `0bc82c9` | 62114 | Films | `wipe-records,wipe-all-nodes,kill-tailer` | attackers, invariants | 4,000 of 80,012 | yes |
| `0bc82c9` | 62116 | Films | `migrate-no-trigger+restart-postgres` |  | 4,000 of 126,542 | yes |
| `0bc82c9` | 62117 | Quillnest, extended | `corrupt-disk,cut-from-log` | invariants | 1,000 of 3,127 | yes |
| `1d4d339` | 62201 | Murmurwell | `migrate+kill-node` | TLS | 1,000 of 23,321 | yes |
| `1d4d339` | 62202 | Films | `migrate+cut-node+kill-tailer` |  | 4,000 of 90,307 | yes |
| `1d4d339` | 62203 | Tallyboard | `failover-postgres` | TypeScript | 1,000 of 6,213 | yes |
| `1d4d339` | 62204 | Quillnest, extended | `mixed` | TLS | 1,000 of 6,264 | yes |
| `1d4d339` | 62205 | Silverfold | `kill-node,pause-node,wipe-node` | invariants | 1,000 of 4,296 | yes |
| `1d4d339` | 62206 | Longview | `cut-node,stale-disk` |  | 400 of 8,355 | yes |
| `1d4d339` | 62207 | Quaydesk | `mixed` |  | 1,000 of 22,051 | yes |
| `1d4d339` | 62208 | Films | `kill-node,cut-node` | TypeScript, TLS | 4,000 of 36,034 | yes |
| `1d4d339` | 62209 | Murmurwell | `lose-slot,wipe-all-nodes,kill-records` | invariants | 1,000 of 10,776 | yes |
| `1d4d339` | 62210 | Quillnest, extended | `migrate+failover-postgres` |  | 1,000 of 7,496 | yes |
| `1d4d339` | 62211 | Tallyboard | `rolling-restart,kill-log,pause-tailer` | TLS | 1,000 of 11,131 | yes |
| `1d4d339` | 62212 | Silverfold | `mixed` |  | 1,000 of 6,220 | yes |
| `1d4d339` | 62213 | Quaydesk | `failover-postgres` | TypeScript, TLS | 1,000 of 20,674 | yes |
| `1d4d339` | 62214 | Films | `mixed` | invariants | 4,000 of 31,022 | yes |
| `1d4d339` | 62215 | Longview | `migrate+kill-node` |  | 400 of 13,856 | yes |
| `1d4d339` | 62216 | Tallyboard | `migrate+power-cut` |  | 1,000 of 11,978 | yes |
| `1d4d339` | 62217 | Murmurwell | `mixed` |  | 1,000 of 16,519 | yes |
| `1d4d339` | 62218 | Quillnest, extended | `kill-node,pause-node,wipe-log` | TypeScript | 1,000 of 2,316 | yes |
| `1d4d339` | 62219 | Silverfold | `migrate+lose-slot` | TLS | 1,000 of 7,033 | yes |
| `1d4d339` | 62220 | Quaydesk | `kill-node,restart-postgres` | attackers | 1,000 of 8,305 | yes |
| `1d4d339` | 62221 | Tallyboard | `failover-postgres` | TypeScript, TLS | 1,000 of 5,809 | yes |
| `1d4d339` | 62222 | Murmurwell | `overload` |  | 1,000 of 9,391 | yes |
| `1d4d339` | 62223 | Quillnest, extended | `corrupt-disk,replace-machine,wipe-records` | invariants | 1,000 of 4,742 | yes |
| `1d4d339` | 62224 | Films | `wipe-records+failover-postgres` | attackers | 4,000 of 70,302 | yes |
| `1d4d339` | 62225 | Longview | `lose-slot,rolling-restart` | TLS | 400 of 6,999 | yes |
| `1d4d339` | 62226 | Quaydesk | `bad-links,cut-from-log,cut-from-postgres` |  | 1,000 of 16,800 | yes |
| `1d4d339` | 62227 | Murmurwell | `failover-postgres` | TypeScript | 1,000 of 10,105 | yes |
| `1d4d339` | 62228 | Tallyboard | `full-disk,pause-log-machine` | invariants | 1,000 of 17,852 | yes |
| `1d4d339` | 62229 | Silverfold | `migrate-no-trigger+restart-postgres` |  | 1,000 of 7,326 | yes |
| `1d4d339` | 62230 | Tallyboard | `mixed` | TypeScript | 1,000 of 7,640 | yes |
| `1d4d339` | 62231 | Murmurwell | `kill-node,pause-node` | 2,000 clients | 500 of 8,219 | yes |
| `1d4d339` | 62232 | Tallyboard | `kill-node,rolling-restart` | TLS, 6,000 clients | 1,000 of 13,843 | **not valid** |
| `1d4d339` | 62233 | Tallyboard | `kill-node,rolling-restart` | TLS, 6,000 clients | 1,000 of 17,354 | yes |
| `1d4d339` | 62234 | Tallyboard | `kill-node,rolling-restart` | TLS, 6,000 clients | 1,000 of 19,109 | yes |

## A review of one changed check

`929ec08` lets the simulation accept a row that is sent again because a brief content cannot tell it from another. The excuse holds only for a brief content, and only if another row of that replica has the same bucket and check, which is just
when the protocol demands it. It affects no check of an answer. Its one weakness is that it asks the product's own `ContentIndex.Find`, so a bug that made `Find` miss every row would be excused, for brief contents alone.

## What this check cannot see

- Scale and speed. The largest run had 6,000 clients, all on one machine, with no skewed clock and no real power cut.
- A wrong answer in one of the lab's states that was not drawn, and all else that [the checker does not see](../lab/check/README.md).
- The TypeScript client through a restore, and what it shows of an aggregate.
- Signed-out clients, secret columns and partitions under faults. Temporary ids, which the lab learned only after `1d4d339`.

## A repeat at `bd97bdf`

One change to the product came later: `bd97bdf` passes over a Postgres host that has gone silent. Someone else, who also wrote none of Levada, repeated part of the check there.

**All 11 runs of the lab passed, each at its first try, with no violation** in 159,265 states (11,000 with SQL), 8,681 spot checks and 8,461 writes. They had the settings above, and five at a time shared 16 cores. The forum had 40 clients, which used temporary ids.
All were `MISSED`, and three took over 8 s to recover. In 62303, faults of the log overlapped and stalled commits for 28 s, and 280 updates had not arrived when their clients left.
The reports of 62301, 62303 and 62310 are kept. The lab gives its nodes one host, so these runs show only that the change broke nothing else.

| seed | workload | faults | with | states | recovery, s |
|--:|---|---|---|--:|--:|
| 62301 | Tallyboard | `failover-postgres` | mutators | 8,063 | 4.8 |
| 62302 | Quaydesk | `failover-postgres` | TLS | 13,153 | 5.0 |
| 62303 | Quaydesk | `mixed` | mutators | 17,486 | **34.5** |
| 62304 | Tallyboard | `migrate` | mutators | 21,390 | **11.1** |
| 62305 | forum | `kill-node` |  | 23,701 | 0.2 |
| 62306 | Quaydesk | `kill-records+restart-postgres` | mutators | 12,099 | 4.5 |
| 62307 | Tallyboard | `cut-from-postgres` | mutators | 10,680 | **12.1** |
| 62308 | Quaydesk | `lose-slot` | mutators | 13,912 | 3.9 |
| 62309 | Tallyboard | `restart-postgres` | mutators | 6,528 | 2.7 |
| 62310 | forum | `failover-postgres` | mutators | 22,545 | 3.6 |
| 62311 | Tallyboard | `kill-node` | mutators | 9,708 | 0.3 |

**The change works, and is needed, but records stay out of reach for two minutes.** We tried it by hand, without load, on two nodes, a tailer and a log. The URL's first host was a loopback port with a full backlog, which drops every SYN.
It was silent from the start, or from the moment at which we killed the primary there and promoted the second host. The table has the seconds from the start or the promotion, in one or two tries each.

| | before, at `082a2fa` | `bd97bdf` | the same, with `connect_timeout=2` in the URL | the same, if the first host refuses |
|---|--:|--:|--:|--:|
| From the start: the nodes are ready, and sync a commit. | not in 100 | 16 | 7 | 3 |
| A client's write is saved. | | 19 | 7 | 3 |
| The first record is stored. | | **124** | 13 | 9 |
| After a failover: a commit is synced, and a client hears that its write is saved. | not in 96 | 18 | 5 | 2 |
| The next record is stored. | | **129** | 13 | 9 |

The small install did likewise: it was ready after 14 s, and before the change not in 100. Before the change, `connect_timeout=2` did not help within 216 s. A host counts as silent only once a dial has been given up. The pool for records sets no timeout, so its first dial lasts the two minutes that pgx allows.
Until then the node warns that "the record database fails", and resuming clients must send their keys. No answer was wrong.
