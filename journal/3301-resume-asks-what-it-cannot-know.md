# 3301. Resume asks what it cannot know

`levada resume` guessed four things. It now asks the operator, or the nodes, whose folders outlive a restore. It changes nothing while a question is open, and gives all its questions at once.

## Was the dump whole?

A dump that omits a table's rows can give the very same database as a whole one ([2042](2042-a-dump-that-omits-rows.md)). So the operator says `--whole` or `--rows-only`, and the list of tables that had rows is deleted.
Where the catalog proves that something is missing, no answer is needed: all queued writes are held, as before. `pg_upgrade` and a copy from a template are no dumps.

## May this sequence move?

[2041](2041-resume-skips-ids.md) left alone each sequence whose larger values might not fit, and so gave its keys again. To move them all could cut a padded key short, or leave gaps in invoice numbers.
So the command asks by name if a unique column of a synced table may come from one. A sequence that no column has counts if some such column is a number or text that has no sequence, or that a trigger sets.

A `BEFORE INSERT` trigger used to make its table's sequence doubtful. It now does so only if its source or its arguments name that column. That decides only whether to ask: a trigger that reaches the column indirectly gets a larger value, as it would in time anyway.

## Which ids did an earlier resume skip to?

A restore undoes the skips since its backup, so the same margin ends on the ids that were given next.

| option | why not |
|---|---|
| A margin that grows with the clock. | It guesses the app's rate, and the clock. |
| A random margin. | An `int` has room for about twenty, and the next inserts run into the lost ids. |
| Note the sequences at `levada pause`. | The restore takes the note back. |
| A file beside the command. | The command often runs in a container that is thrown away. |
| Always ask. | The first restore, which is nearly every one, would need an answer. |
| A node moves the sequences. | It would stall behind a lock, with its readers. |

So each skip records a random name and where each sequence ended, and the nodes keep a copy. A node gives that back before it follows the new epoch. If Postgres lacked a name, writes wait, and the command, which has waited for a node, skips again from the furthest ends.
With no node running it gives up after 10 s, and says so. Clients' writes are safe then too. The app's own inserts are not, until a node has been heard.

## Which former queries are served?

The backup's list may have a query that was withdrawn for what it gave away. So after a restore, all that the file lacks is withdrawn. That alone would end the queries that older apps rely on, in every restore.
So a node then puts back the list that it last followed, if that is no older than the backup's, and no other apply has come since. A later list replaces an earlier one. Any of `apply`'s flags is the operator's last word, and no node adds to it.
