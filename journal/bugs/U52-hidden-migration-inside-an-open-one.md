# U52. An ordinary migration covered up one that had event triggers off

**How it showed.** On Postgres 17, a migration under `event_triggers = off` rewrote a table while an ordinary migration's transaction was open. That one then altered the same table, and committed before a tailer looked.
The versions between the two commits had the old rows.

**Found by.** The developer who fixed [U41](U41-ddl-with-event-triggers-off.md), and the reviews of that fix.

**Cause.** The ordinary migration's note took in both changes, and called itself exact. The trigger looked for hidden changes only before a transaction's first command, and for others' locks before its first 200.
After a command it seemed too late to look, since the command may have replaced every catalog row that the hidden migration wrote.

**Fix.** It is not too late. A `STABLE` trigger function runs with the snapshot that the command began with, so at the command's end it can still read the catalog as it was, for just the tables that the command changed.
`levada.may_cover_up` finds a hidden migration in one of three ways:

- It committed before the command began: that snapshot's catalog differs from that snapshot's note.
- It committed later, as while the command waited for its lock, and replaced or deleted a row: the old row's `xmax` is a committed transaction. The command's own is still in progress.
- It committed later and added a row: a new snapshot has a committed `xmin` that the old one lacks.

The note is taken back and made again if the rows' writers change while it is being made. In each case the migration waits for a tailer's look, or else makes a late note, as before.
This replaces the notes' marks, the pass over all synced tables at each transaction's first command, and the reading of `pg_locks` with its tally.

**Test.** `TestAHiddenMigrationInsideAnOpenOneIsToldApart`, with five cases. In three of them the hidden migration begins only after the ordinary command has.

**Cost,** from Postgres 17. A command reads the shape of each table that it changes twice more. Some more commands wait up to a quarter of a second for a look: one that follows its own transaction's `TRUNCATE` of a partition,
`DETACH PARTITION ... CONCURRENTLY`, and one that adds a partition to which Levada must give a replica identity. While no tailer runs, those make late notes, which can cost a backfill.

**What lost.** Waiting for a look whenever any transaction has committed during the command is as safe, but on a busy database that is every command. Joining all commits since the last look into the migration's version
would leave its note exact, and so miss a generated column's trigger that was off for a while. A cursor could keep the old snapshot too, but the app could swap it for one that runs its own code as Levada's role.

**What this does not cover.** A partition that a hidden migration attaches, and that is dropped before any look, is in neither snapshot's note. That is [U40](U40-partition-that-came-and-went.md).
