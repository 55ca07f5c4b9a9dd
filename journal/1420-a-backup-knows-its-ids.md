# 1420. A backup knows its ids

Replaced by [2000](2000-a-fence-before-each-delivery.md).

**The problem.** To judge a queued write after a restore, [Postgres needs the highest id that came through](1320-a-write-carries-its-basis.md). It guessed that afterwards, from the rows' `xmin` and the sequences.
A tester defeated the guess in both directions, with an update, a rewrite, an index, `setval`, an early insert and a fork ([TP1](bugs/TP1-an-update-made-kept-rows-count-as-lost.md), [TP2](bugs/TP2-an-early-insert-counted-as-the-dumps.md), [TP8](bugs/TP8-an-id-on-both-sides-of-a-fork.md)).

**The decision.** Write the answer down beforehand. The tailer notes the ids of the rows that it delivers, and puts each column's highest into `levada.reached`, at most every 20 ms.
Files, standbys and whole dumps all carry that table. A cut copies it. Since only delivered ids are in it, it has none that an awaited standby lacks.

An id that the app chose above its sequence proves nothing, so it is kept apart as `perhaps`. The rows' age still decides between the two, and wherever there is no record:
in a dump without the schema `levada`, in an earlier release's backup, for a sequence that goes round, and for the latest rows of an unsynced table.

**Turned down.**

| option | why not |
|---|---|
| Record a transaction id before each delivery | Built first. It ended OP13, but still judged rows by `xmin`, and cost each delivery a round trip. |
| Record the sequence's value | That includes the ids of commits that no standby has, which a promoted standby gives again. |
| Record before the delivery | It puts a commit on the way of every insert. |

**Cost.** Up to 50 small commits a second while rows are inserted, and one indexed read of each table when a slot is made. Neither was measured.
A write to a row that the backup has, but that had not been synced by then, is refused. That is a row of the last few milliseconds, or one made while Levada was stopped. [1740](1740-old-rows-vouch-within-one-run.md) spares some of those.

**What is left.** Without a record the guess remains ([TP2](bugs/TP2-an-early-insert-counted-as-the-dumps.md)). Keys that are not a sequence's very values [have a record of their own](1500-a-backup-lists-its-computed-keys.md).
A restore of only rows has no record either ([RS2](bugs/RS2-an-insert-after-a-restore-of-rows.md)).
