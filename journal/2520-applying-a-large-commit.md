# 2520. Applying a large commit on all cores, while it arrives

**The problem.** A node fetched all parts of a large commit into a file, and then applied them on one goroutine, in ticks of 512 KiB. Timestamps showed 5 to 9 s of that for a million short rows,
and 400 to 545 ms for the 14,000 wide rows of Hawserline's nightly job. Every later commit waited. The ticks were also too small for the engine to match them on all cores.

**The roofline.** Postgres sends a short row in 2.5 to 4 µs, on one core. A node that applies as fast as that adds only its last tick to the wait.
An update must find the old row, kill its entry in each index, add one to each, and later write them all to a run. At one cache miss for each, that is about 1 µs for three indexes. It took 7.

## What was built

1. **A commit of up to 16 MiB, or 32,768 ops, is one tick.** A larger one goes on in ticks of half as many ops. The next of those is fetched and decoded while one is applied.
2. **A tick of over 512 ops is spread.** Ranges of ops find their old rows side by side. One goroutine then reduces the ops to one edit for each key, and copies the rows. Then each index of each memtable and run is a job, so it still has one writer and needs no lock.
   The place of the old row is kept from the lookup. Before, it was searched for twice.
3. **Many new entries are sorted, and merged into the skip list,** each search starting from the last. After step 2, searching from the head was over half of all the time.
4. **A commit is applied while Postgres still sends it,** from 2 MiB or 4,096 ops on. That costs a flush, as explained below. So one that may fit a tick starts early only if no flush is under way, and at most once a second: a stream of batches pays little.
5. **Merges wait for the commit's end,** since it may replace the rows that they copy. They took a fifth of the time.

## Figures

Three cores of a virtual machine whose other cores were busy. The first two columns are three alternating runs of `BenchmarkLargeCommit -items 2000000`, with flushes and merges.
The last is a tick like the nightly job's on Hawserline's copy, ten times, with nothing else running.

| | µs a row | processor time | Hawserline, ms |
|---|--:|--:|--:|
| before | 6.3 to 7.0 | 8.7 to 9.6 | 234 to 457, on a quieter machine |
| steps 1 and 2 | 2.3 to 2.5 | 5.9 to 6.6 | 106 to 154 |
| step 3 | 1.8 to 1.9 | 4.5 to 4.7 | 69 to 107 |

A tick of 25 rows took 185 to 202 µs before, and 154 to 192 after step 2. Steps 4 and 5 were not timed alone.

End to end, with the tailer's and the engine's changes ([2500](2500-a-large-commit-is-passed-on-as-it-comes.md), 2542): `lab/ceilings bulk -rows 1000000 -jobs one -decoding-memory 1GB`, three alternating runs with three cores for all of Levada.

| | `ac0e5b5a` | now |
|---|--:|--:|
| a bystander's wait, s | 11.1; 10.6; 12.2 | 3.8; 2.4; 2.5 |
| of that, after the log had the commit | 5.4; 5.0; 6.1 | 0.1; 0.6; 0.3 |
| a bare reader of the slot | 4.1; 4.4; 1.7 | 1.8; 3.8; 4.7 |
| the node's peak, MiB; it has 26 when idle | 593; 578; 581 | 249; 303; 305 |

With batches of 1,000 or 10,000 rows, a bystander waited at most 0.1 s. A job that makes 670,000 rows a second in such batches still outruns the pipeline: with three nodes, their tailers and Postgres on eight cores,
the bystander fell 13 s behind, and heard nothing for 0.9 s. We did not trace that run. Each node takes about 5 µs of processor time for such a row. A fifth of that is merges, which wait only inside a commit, and the next batch is not fetched while one is applied.

In a node with 6,667 clients, the nightly job came in five or six ticks, and the last had ended about 300 ms after the commit. Together they took 205 to 250 ms, since matching and the flush share the three cores. That was one run on a busy machine.

**Memory.** A dead entry keeps 16 bytes, down from 24, for as long as the engine reads the version before the commit. That still grows with the commit, by 48 MB for a million rows with three indexes.
Inside a commit the memtables get a third of their usual room, which is there to wait out a slow disk.

## When the rest never comes

Only a commit's last part has passed the fence. If a tailer dies, the next sends the commit from its start, or a failover has lost it, or its slot is gone. The copy then has rows that it must give up.

| option | why not |
|---|---|
| Keep the ticks from the engine until the commit is whole | A million changes take over 200 MB. To say only "anything may have changed" would hydrate every view of the table, for all tenants, after every large commit. |
| Skip the ops already applied when the commit comes again | It needs the two tailers to make the same ops, and still needs an undo for a commit that is lost. |
| Apply the inverse of each op | It needs all the old rows, and cannot undo a truncation. |
| End the series of ticks, as for a damaged copy | It closes every socket, and the node cannot begin again while Postgres is down. |
| **Open what was saved before the commit** | chosen |

Nothing is ever saved inside a transaction, so a node that is killed needed no new code, and neither did checkpoints. Before the first early piece the store begins to save the version before it, without waiting for the disk.
To undo, it opens that. The engine gets a whole tick of the same version as its last, in which the tables that were touched count as truncated. So their views are hydrated again, and no client sees anything.
The commit is then applied only once it has all arrived, so a tailer that keeps failing costs one undo. A piece with a migration or a row of the ledger is never applied early, since the engine could not take those back.

An early row does not know its commit's end. It is stamped with the start of the commit record, plus one. One more than the version before would do for clients, but not after a failover: the timeline can branch between the two, and the row would not count as lost.

The oracle's knob `breaks` undoes commits at random places. The tests of `follow` cut a real stream inside a commit.

## What was not built

- **Leaving an index's entries alone when its columns are unchanged.** A row lives in exactly one layer, with all its entries, and that is why reads need no tombstones. An entry that stayed would have to point into another layer, through every flush and merge.
  The flush must write all entries of the new row anyway, so the work would be put off, and not saved. Tokens of unchanged JSON are a quarter to a third of Hawserline's tick, so that is where to begin.
- **Writing a large tick straight to a run.** No tick waited for a flush in these runs.

## Wrong guesses

- **Undoing a commit after 2 s without a part.** It was there because queries waited while the copy was inside a commit. But Postgres is silent for that long while it passes over rows that are not synced. The engine now answers at the last commit ([2542](2542-views-are-only-at-commits.md)), so the timer went.
- **A generator of heights for each job.** A test of `Count` then found a table of 20,000 rows estimated at 27,096, which free draws allow for any seed. Now exactly one of every four nodes rises to the next level, which makes that estimate exact to one node.
