# Records go behind the patches

The plainest way to keep a durable record of what a client holds is to store it before each patch leaves. The record is
then never behind the client. Ours is written afterwards, and the client makes up the difference ([042](0042-records.md)).

**How 140 to 144 were measured.** The other sides are in `aaef096`, behind `TRIAL_` variables, and `49f5ab5` removes them.
The binary that ran was `341c06a` with that change. Unless said otherwise: Tallyboard at scale 0.1, 1,500 commits a
second, 5,000 clients, one node on 3 cores, 15 or 20 measured seconds, and the checker on a sample of 20 states. It found no
violation. **The machine was shared and very busy** (a load of 25 to 150 on 32 cores). Most settings have one or two usable
runs, not three. Runs that lost their cores to other work are named, but not used. Node cores move by 0.1 from run to run.

```sh
bin/levada-lab run --workload examples/tallyboard/workload --scale 0.1 --commits 1500 --clients 5000 --node-cores 3 \
  --warmup 5 --seconds 15 --states 20 --env TRIAL_RECORDS=before      # or keys, or never
```

"Before" got four writers that batch without waiting, no `stored` message, and a database on a RAM disk, so a commit
cost no flush. A gentler form waits only if the patch changes the replica's keys. Each row is a run.

| a record is written | records/s | node cores | record database: cores | its WAL, MB/s | commit p50 / p99, ms | open p99, ms |
|---|---|---|---|---|---|---|
| behind | 114 | 0.60 | 0.01 | 0.34 | 17 / 81 | 74 |
| behind, shorter warm-up | 226 | 0.69 | 0.01 | 0.82 | 15 / 50 | 29 |
| before each patch | 9,737 | 2.80 | 0.30 | 30 | 215 / 842 | 5,792 |
| the same, shorter warm-up | 10,909 | 2.94 | 0.33 | 32 | 145 / 440 | 1,837 |
| before each patch that changes keys, shorter warm-up | 10,059 | 2.93 | 0.31 | 29 | 125 / 291 | 1,002 |

The shorter warm-up takes in the records of the first load. One more run of each form of "before" was starved of CPU, had
a p99 of 5 s or more, and dropped clients.

**Choice.** Behind. "Before" fills the node's three cores at 5,000 clients, and keeps up only because patches merge while
they wait: it sent 10,000 a second where "behind" sent 19,000. The gentler form gains nothing, since four patches in five
change a key. We expected Postgres to give way first. It was the node, at about 220 µs a record.

**What this does not show.** A record is one value here, rewritten whole. One that stored only each patch's changes would
cost less than this, and was not built. It would still put a commit, and that database's health, in front of every patch.

**What behind costs.** Every client tracks the keys that moved since its record, and sends them when it resumes. There is
a digest to check them, and a second way to resume for when it fails. [141](0141-what-a-record-is-worth.md) has the bytes.
