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
4. **A commit that outgrows its first tick is applied while Postgres still sends it.**

Updating a million rows with three indexes took 7.3 µs of processor time for each row before, 5.1 µs after step 2, and 3.4 µs after step 3 (`BenchmarkLargeCommit -items 2000000`).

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
  The flush must write all entries of the new row anyway, so the work would be put off, and not saved. Tokens of unchanged JSON are about a quarter of Hawserline's tick.
- **Applying a commit of under 16 MiB early.** It would hide most of those 70 ms. But each such commit would begin with a flush, which takes twice as much of the same cores.
- **Writing a large tick straight to a run.** No tick waited for a flush in these runs.

## Wrong guesses

- **Undoing a commit after 2 s without a part.** It was there because queries waited while the copy was inside a commit. But Postgres is silent for that long while it passes over rows that are not synced. The engine now answers at the last commit ([2542](2542-views-are-only-at-commits.md)), so the timer went.
- **A generator of heights for each job.** A test of `Count` then found a table of 20,000 rows estimated at 27,096, which free draws allow for any seed. Now exactly one of every four nodes rises to the next level, which makes that estimate exact to one node.
