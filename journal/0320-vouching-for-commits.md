# Vouching for commits

**Problem.** Without the event trigger, a migration was noted up to 250 ms after its commit, and commits flowed meanwhile. After
`ALTER ... USING`, a replica could mix rows from both sides. `TestNoChangeOfAMigratedTableComesBeforeItsSchema` showed it, and had been limited
to the trigger. [220](0220-migrations-through-the-log.md) gave up the older remedy because two tailers would differ.

**What makes it hard.** The catalog tells only that something has changed by now, not at which commit. A tailer that looks before the migration
delivers a commit; a second tailer, or the next one after a crash, looks after it and would hold the same commit back.

**Options,** the first three on paper.

1. Look at each Relation message, as [012](0012-noticing-migrations.md) did. Those differ between sessions. And other tables' commits pass
   meanwhile, with the old rows beside them; a renamed label or an attached partition need bring no such message at all.
2. Find the migration's commit from the `xmin` of its catalog rows. pgoutput leaves out transactions with no published change, so that needs a second plugin and slot.
3. Put each clean look in the WAL, or in a row. That is a flush for each look, and 300 dead rows a second under a first copy's snapshot.
4. Look before every delivery, and keep the position up to which all was clean in an unlogged sequence. Whoever finds a change, under
   the same lock, stores that position with the note. Every tailer then makes one version of all commits from there to the note.

**Choice.** 4. A look is a sum over the `xmin` of the synced tables' catalog rows; the whole comparison runs only if that has moved. A
crash empties the sequence. If the catalog is clean afterwards, all so far counts as delivered; if not, nobody can know, and the epoch ends.

`BenchmarkTail`, 3,000 commits a second, on three cores of a shared machine, twice each:

| commit to tailer | p50 | p99 |
|---|--:|--:|
| with the trigger | 0.12 ms | 0.34 to 0.39 ms |
| without | 2.7 ms | 4.5 to 5.0 ms |

Most of that is the rest between looks, which keeps them to a quarter of a backend. With the trigger nothing has changed.

**What I nearly missed.**

- The migration's own commit can be streamed before a snapshot shows it, and the look would be clean. So the tailer reads ahead, and the look
  waits until every transaction that it covers is visible.
- A first copy could lie inside the commits that are joined, and its node would apply half of them twice. A copy now vouches for its own position.
- The note is taken at the start of the joined commits, so a twin could get a row under a key from before a rewrite of the key. It begins again at their end.
- Printing an index's predicate locks its table. With the next migration of a run under way, that would have stopped every delivery for as long as it ran.
  The note now keeps the last predicates, and is made again later.

**What I did miss.** On a promoted standby, an unlogged sequence made since its last restartpoint is a page of zeros, which Postgres 15 and 17 refuse
to set. With d4c28ae no epoch could then be minted, trigger or not; two failover tests that I had not run showed it. Such a sequence is now made again.

What is left is in [postgres.md](../spec/postgres.md#without-the-event-trigger).

## Write rules on a node that is cut off

[260](0260-migrations-in-the-random-test.md) left this open. `levada apply` now stores a hash of the configuration, and the same hash travels in the
schema. The statement that claims a write's id compares them, as does the one that records a rejection, since a looser rule makes old
rejections wrong. If they differ the write is tried again. It costs no round trip, and a read of one row.
