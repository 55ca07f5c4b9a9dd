# The last check, again

Someone who wrote none of Levada checked `2d181cc`, and then `472dd9b` and `8eb2b07`, which followed it. Since [160](0160-the-last-check.md) it had
gained migrations, `levada apply`, a second tailer, a log that mends itself, bounds on users, and common views.

**Of 36 runs, 33 passed. SQL found no wrong row, and no write was lost, doubled or revived.** One failure is Levada's: late drops under
`overload`. Two are, as far as we traced them, the lab's. No run was made again with its seed.

## What was added

**Gavel,** an auction house in eight tables, kept out of the repository and aimed at [common views](0180-common-views.md). Its rules name the user in
`or`, in `!=` against columns with NULLs, and in nested `exists` and `not exists`. Its queries have cursors, ranges, and `like` with escaped
wildcards and the last code points as prefixes. User ids collide with params and literals, and over a third of its clients' writes are rejected.

**Our own migrations.** The fault `migrate` touches no column that a query names. So during three runs a script also did these, one about every 2 s:
retype columns that queries, indexes and rules read; rename one under a rule, and back; add an enum label in the middle; add and drop a column and an
index; replace three read rules; mark a column `secret`. That made 202 steps, while nodes, tailers, the log and the records failed.

**The second reader** of 160 now follows schemas, and fails a run of Gavel if a write that its rules always allow is rejected.

**A control.** We built a node that leaves one mentioned user in eight on the common view. Twenty seconds of Gavel gave 413 violations, of promises 4, 5, 11 and 22.

## The runs

Each had three nodes, 400 clients of which 120 were full, and about 100 commits a second. Most had `--scenario all`, on 1 or 2% each.
Three to six ran at once on 9 to 16 cores of a busy machine. No generator fell short.

- *Nodes* is `kill-node`, `pause-node`, `cut-node`, `wipe-node`, `stale-disk`, `corrupt-disk`, `rolling-restart` and `bad-links`.
- *The rest* is killing and pausing the tailer and the log, `wipe-log`, both faults of the records, and all three of Postgres.
- *Machines* is `pause-log-machine`, `power-cut` and `replace-machine`.
- *Overlapping* is `migrate+power-cut`, `kill-records+restart-postgres`, `wipe-records+failover-postgres` and `lose-slot+kill-node+kill-log`.

| faults | workload | seed | commit | injuries | states: with SQL, of all | violations | passed |
|---|---|--:|---|--:|--:|--:|---|
| own migrations, and faults | Gavel | 27101 | `2d181cc` | 16 | 6,000 of 43,308 | 0 | yes |
| `mixed` | Gavel | 27102 | `2d181cc` | 56 | 6,000 of 32,847 | 0 | yes |
| `mixed` | Tallyboard | 27103 | `2d181cc` | 64 | 3,000 of 74,082 | 0 | yes |
| `mixed` | Quaydesk | 27104 | `2d181cc` | 70 | 3,000 of 88,242 | 0 | yes |
| overlapping | Gavel | 27105 | `2d181cc` | 19 | 6,000 of 21,848 | 0 | yes |
| overlapping | Quaydesk | 27106 | `2d181cc` | 19 | 3,000 of 57,119 | 0 | yes |
| overlapping | Tallyboard | 27107 | `2d181cc` | 19 | 3,000 of 54,064 | 0 | yes |
| the rest | Gavel | 27108 | `2d181cc` | 17 | 6,000 of 39,662 | 0 | yes |
| the rest | Quaydesk | 27109 | `2d181cc` | 17 | 3,000 of 92,715 | 0 | yes |
| the rest | Tallyboard | 27110 | `2d181cc` | 17 | 3,000 of 123,193 | 0 | yes |
| nodes | Gavel | 27111 | `472dd9b` | 16 | 6,000 of 27,728 | 0 | yes |
| nodes | Quaydesk | 27112 | `472dd9b` | 16 | 3,000 of 73,939 | 0 | yes |
| nodes | Tallyboard | 27113 | `472dd9b` | 16 | 3,000 of 72,825 | 0 | yes |
| none; `hostile`, `lurking` | Gavel | 27114 | `472dd9b` | 0 | 6,000 of 18,853 | 0 | yes |
| none; `hostile`, `lurking` | Quaydesk | 27115 | `472dd9b` | 0 | 3,000 of 45,045 | 0 | yes |
| none; `hostile`, `lurking` | Tallyboard | 27116 | `472dd9b` | 0 | 3,000 of 43,456 | 0 | yes |
| `migrate` | Gavel | 27117 | `472dd9b` | 7 | 6,000 of 17,515 | 0 | yes |
| `migrate` | Quaydesk | 27118 | `472dd9b` | 7 | 3,000 of 44,251 | 0 | yes |
| `migrate` | Tallyboard | 27119 | `472dd9b` | 7 | 3,000 of 53,515 | 0 | yes |
| machines | Gavel | 27120 | `472dd9b` | 5 | 6,000 of 23,851 | 0 | yes |
| machines | Quaydesk | 27121 | `472dd9b` | 5 | 3,000 of 64,262 | 0 | yes |
| machines | Tallyboard | 27122 | `472dd9b` | 5 | 3,000 of 62,109 | 0 | yes |
| own migrations, faults, hostile clients | Gavel | 27123 | `472dd9b` | 5 | 6,000 of 38,925 | 13 | **no** |
| `overload` | Gavel | 27124 | `472dd9b` | 1 | 6,000 of 6,686 | 92 | **no** |
| `overload` | Quaydesk | 27125 | `472dd9b` | 1 | 3,000 of 14,522 | 0 | yes |
| `overload` | Tallyboard | 27126 | `472dd9b` | 1 | 3,000 of 15,404 | 0 | yes |
| `slow-clients` | Gavel | 27127 | `472dd9b` | 1 | 6,000 of 8,957 | 0 | yes |
| `full-disk` | Gavel | 27128 | `472dd9b` | 2 | 6,000 of 17,174 | 0 | yes |
| `mixed`, hostile clients | Gavel | 27201 | `472dd9b` | 60 | 6,000 of 35,831 | 0 | yes |
| `mixed`, hostile clients | Quaydesk | 27202 | `472dd9b` | 46 | 3,000 of 88,204 | 0 | yes |
| `mixed`, hostile clients | Tallyboard | 27203 | `472dd9b` | 57 | 3,000 of 83,404 | 0 | yes |
| own migrations, and faults | Gavel | 27204 | `472dd9b` | 16 | 6,000 of 37,727 | 1 | **no** |
| overlapping | Quaydesk | 27205 | `472dd9b` | 19 | 3,000 of 58,939 | 0 | yes |
| the rest | Tallyboard | 27206 | `472dd9b` | 17 | 3,000 of 111,957 | 0 | yes |
| `mixed`, hostile clients | Gavel | 27301 | `8eb2b07` | 28 | 6,000 of 33,202 | 0 | yes |
| `mixed`, hostile clients | Tallyboard | 27302 | `8eb2b07` | 41 | 3,000 of 86,919 | 0 | yes |

That is 693 injuries, and 153,000 states and 4,320 last states compared with SQL. The second reader followed all 1,812,280 patches and
41,552 writes, of which 7,692 were rejected. It found nothing wrong, and no reset within an epoch.

## What was found

**Promise 12 is broken under `overload`,** 92 times in seed 27124. With a grace of 4 s, the ten queries that the report lists were still synced
9 to 14 s after their close. This is the [known failure](../spec/node.md), on a third workload. The machine's load was about 50.

**The lab's row hashes cannot follow a retype of a table's original columns.** [310](0310-hashes-that-follow-a-migration.md) mends this. When a client stops, a hash of each of its rows is
compared with the row's last bytes in the lab's slot.

- Seeds 27123 and 27204 had 13 and 1 such mismatches, from six clients. Each stopped within about a second of a retype, when the column is hidden
  and its rows are a cell shorter. One of the six had a history: its schema did lack the column, and all its states then agreed with SQL. For the other five
  we have only the timing. Seed 27101 could have failed in the same way.
- A rehearsal (`bf14727`, seed 27005) had 1,083, after `numeric` became `numeric(12,2)`. That turns `12` into `12.00` with nothing in the slot. SQL agreed with
  Levada in 6,000 states and 120 last states. The script was then changed to retypes that keep the bytes, so only that rehearsal changed values that a query orders by.

Four other rehearsals of Gavel passed: one `mixed`, and three with no fault, in two of which the script never reached Postgres.

**The second tailer's 0.3 s holds only once there is one.** Killing the tailer stalled clients for 0.24 to 0.31 s in four runs. Pausing it, 2 s after both had
been restarted, stalled them for 0.9 to 1.1 s. [200](0200-hiding-one-death.md) says so, and now the documents do.

**Single long waits in Gavel.** When one log server died, seed 27108 had samples of up to 5.9 s, in seconds whose p99 was at most 0.3 s. They are probably
rows that came into view, which the lab counts from an earlier commit. We did not trace them.

Promises 61 to 68 were in the documents but not [on the list](../spec/promises.md), and are now. 40, 46 and 47 said more than is true, and now have their exceptions.

## What was not checked

- Speed and scale: nothing here had over 400 clients. Outside the faults, commits took at most 571 ms at p99 beside hostile clients alone.
- Eleven states in twelve against SQL; those had their position, digest and ledger checked.
- Needless refusals and rejections, but for those writes of Gavel. The checker accepts any, and a miss fails no run.
- The TypeScript client and named mutators under faults; migrations without the event trigger, or of a key; a restore; TLS; skewed clocks; real machines.
- Whether a hidden or `secret` value can be guessed through time.
- That each test named in the promises checks what it is named for. Each exists.
