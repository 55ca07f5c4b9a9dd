# 1630. A cut that lost nothing

Replaced by [2000](2000-a-fence-before-each-delivery.md).

**Problem.** A tester had good writes rejected after `pg_upgrade`, a bare `levada resume`, and restarts around an upgrade (TR2, TR3, TR4). Each was a cut that counted against every version.

**Options.**

- No cut if the seal is whole. The seal covers only tables that clients write, so the restore of another table would lose its guard.
- Taking equal OIDs for `pg_upgrade`. A dump can get the same ones in a new cluster. Rows that are older than their table's catalog entry are proof, since no dump leaves those.
- Filling `given` for unsynced tables. That spares a quantity, but not an edit of a later row.
- Keeping the cut, and recording which versions it spares. This was chosen: without proof, the cut counts as it did.

**The proof.** `levada.reached` keeps each sequence's peak, and whether its table became another. If none has gone back, the cut spares what this database has delivered.
The former epoch runs on until the resume commits, so the next tailer extends that to where its own epoch begins, if the log is not ahead of Postgres.

**Cost.** Five columns, a look at each sequence in a resume, and one statement for each new epoch. Cuts that installation 30 made have no such record, and count as before.
One sequence that the app has set back, or one table that it has swapped, looks like a restore to the next resume.
A device without a line, from before the first record, is trusted up to the first run's end, as it was while that run lasted. Nothing records the losses from before that.
