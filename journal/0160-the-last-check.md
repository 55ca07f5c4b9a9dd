# The last check

Someone who wrote none of Levada, and did not read its engine, checked `65a9bbd`. The question was whether the promises hold for
new seeds and a schema that nobody had seen, and whether the checker can be believed.

**No run had a wrong row, a wrong patch, or a lost, doubled or revived write. Thirteen of fifteen runs passed.** The two that
failed were not run again. One that passed left the log unable to store anything for two minutes.

## What was added

**Murmur,** a third workload, kept out of the repository: a social feed over followed authors, in ten tables. It has blocks by
`not exists`, `related` three deep with limits, text keys in several scripts, keys of two and three columns, and a rule
that goes through a post, its circle and a seat in it. Its writes change keys with cascades, leave large values alone,
store NaN, and roll back to savepoints. Half of its clients' writes are rejected, some only at their second operation.

**A second reader of the histories,** in Python, from [the protocol](../protocol/README.md) and the format of a history alone.
It applies every patch and checks that positions chain, versions rise, digests match, and a new epoch resets. It checks that each
write is reported once and as the ledger has it, that a rejected insert is never shown again nor reaches anyone's replica, and that
two clients at one version agree on every row that both have. It noticed each of five mistakes planted in a history.

## The runs

Each had three nodes, 400 clients of which 250 were full, and `--scenario all` on 2% each. Tallyboard and Quaydesk ran at scale
0.002 with 150 commits a second, and Murmur with about 100. Four ran at once, on a machine that was overloaded.

- *Nodes* is `kill-node`, `pause-node`, `cut-node`, `wipe-node`, `stale-disk`, `corrupt-disk` and `rolling-restart`.
- *The rest* is both faults of the tailer, of the log and of the records, `restart-postgres`, `failover-postgres` and `lose-slot`.
- *Machines* had five VMs, 300 full clients, and a node and a log server on each of three. One of those was cut off, and then two
  from Postgres and the third. Then all three lost power, with their unsynced writes, and then Postgres did.

| workload | faults | injuries | seed | states: with SQL, of all | writes | violations | passed |
|---|---|--:|--:|--:|--:|--:|---|
| Tallyboard | `mixed`, hostile clients | 47 | 16011 | 10,000 of 63,241 | 4,092 | 0 | yes |
| Tallyboard | the rest | 14 | 16012 | 10,000 of 200,738 | 4,174 | 0 | yes |
| Tallyboard | nodes | 15 | 16013 | 10,000 of 188,584 | 3,207 | 0 | yes |
| Tallyboard | `overload` | 1 | 16044 | 10,000 of 72,743 | 2,192 | 0 | **no** |
| Quaydesk | `mixed`, hostile clients | 51 | 16021 | 10,000 of 101,133 | 4,247 | 0 | yes |
| Quaydesk | the rest | 14 | 16022 | 10,000 of 174,324 | 4,413 | 0 | yes |
| Quaydesk | nodes | 15 | 16023 | 10,000 of 144,006 | 3,288 | **22** | **no** |
| Quaydesk | `slow-clients` | 1 | 16043 | 10,000 of 86,132 | 1,708 | 0 | yes |
| Murmur | `mixed`, hostile clients | 42 | 16031 | 20,000 of 42,960 | 2,047 | 0 | yes |
| Murmur | `mixed` | 40 | 16045 | 20,000 of 53,800 | 1,915 | 0 | yes |
| Murmur | the rest | 14 | 16032 | 20,000 of 77,899 | 2,099 | 0 | yes |
| Murmur | nodes | 15 | 16033 | 20,000 of 72,747 | 1,542 | 0 | yes |
| Murmur | `full-disk` | 2 | 16041 | 20,000 of 52,896 | 1,084 | 0 | yes |
| Murmur | `overload` | 1 | 16042 | 20,000 of 31,804 | 1,084 | 0 | yes |
| Murmur | machines | 4 | 16051 | 10,000 of 87,161 | 2,310 | 0 | yes |

That is 210,000 states compared with SQL. The second reader followed all 1,450,168 patches and 39,402 writes, and agreed.

## What was found

**The log does not come back cleanly when all its servers lose power. This is not mended.** Each started with an empty checksum
for the stream's description. For two minutes the stream then refused every batch (`wrong last sequence`), so the slot was not
confirmed and WAL piled up. Clients stayed current through the live batches, so the run passed, and `levada status` said "All is
well". The stream recovered by itself, and we don't know why then. One server still reset its state several times a second, until
its folder was emptied. No node was restarted meanwhile, so we don't know whether one could have caught up.
`kill-log` cannot find this, as a killed process loses nothing that it wrote.

**The 22 violations are all of promise 12, and the checker is at fault, also not mended.** It starts a grace period when the client
sends `close`, and allows 5 s more. The histories have 42 queries that were dropped over 20 s after that. Every one was closed in
the first second of "cut node0, which cannot hear", which lasted 6 s, and dropped about 15.1 s after its end. The grace is 15 s. So
`cut-node` can fail by chance. The checker should count from when the node is known to have read the message.

**Tallyboard under `overload` was not a valid run.** The lab made 43 client writes a second instead of 51, and itself added
459 ms to a wait at p99, with the machine's load near 70. Outside the fault, commits took 3.6 s at p99; that was not traced further.

**NaN.** The first rehearsal of Murmur (`035907a`, seed 7) failed with 12 rows "not as Postgres has it". All had NaN, to which
the lab gave other bits than Postgres. `9772f92` mended the lab, and `57f4233` gave every NaN the same bits in Levada too.
Four more rehearsals passed: that seed again with the lab mended, and `mixed` on each workload.

**A wrong guess of the second reader.** It first reported two rows of Murmur's seed 16031 as differing between clients. They had changed and
changed back, and it took a replica to be at every version between two patches. For the one that was traced, all 1,071 states had the
value of their own version. It now compares only at versions that both clients were at.

**`mixed` says little about speed.** Its windows can cover the whole run: Tallyboard's had no sample outside them, and then the
generators' rates are not checked either. Since `c2b6728` it never has a fault of the records and one of Postgres at once.

## What was not checked

- Speed and scale: promises 7 and 14, and any run of over 400 clients at this commit. [The target's runs](0947-the-target-on-the-second-engine.md) are of earlier ones.
- The TypeScript client and named mutators under these faults; migrations, restores and a change of rules under load.
- The records failing together with Postgres; Postgres 17; TLS; skewed clocks.
- Most states against SQL: six in seven had only their position, digest and ledger checked.
- That each test named in [the promises](../spec/promises.md) checks what it is named for. Each Go test named there exists.

Promises 50 to 60 were in the documents but not on that list, and are now. From a fresh clone, the README's `make dev`, `watch`, `serve`,
`doctor`, `explain` and `uninstall` did what it says. Its snippets of Go and React were not run.
