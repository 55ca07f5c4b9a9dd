# A write carries its basis, and Postgres judges its ids

Replaced by [2020](2020-postgres-holds-a-write-inside-its-claim.md).

## The problem

After a restore, a queued "update row 7" must not reach a new row 7. [Moving the sequences](0901-move-the-sequences-on.md) made that depend on a node which had seen the id, still had its folder, knew the table, and came before the app.
Each of the four failed (OP6, H62, OP1).

## The design

- A write has a *basis*: the run of Postgres, the latest cut that the node knew, and the version of the rows that the device showed.
- Postgres keeps its *cuts*. Each run of the server ends in one, at the last position that Levada witnessed. `levada resume` and a new installation add one that is behind everything.
- A write whose basis is before every cut runs as it always did. In the node's own line that costs one comparison, and after a plain restart one query for each socket.
- For each cut, Postgres knows the highest id that came through. A sequence only rises, so every lower id still means the same row. The backup itself [has a record of that id](1420-a-backup-knows-its-ids.md).
- Row operations say which values are ids. A mutator does not, so every integer of its arguments is a suspect, and the commit fails if the mutator has changed or locked a suspect's row.
  A read leaves no such trace. So a search of that table fails it too, unless a node has said that the lost ids were all lower.

## Options

Only the last was built.

| option | why not |
|---|---|
| Reject every write from a lost history | It refuses the ordinary edit of a row that the backup has. |
| Compare the row with the device's | A row that was edited after the backup differs too. |
| Let the client judge, from the rows that it holds | A restore closes the table first, so a connected client no longer holds them. Both clients would need the logic. |
| Sample the sequences every second | A row of the backup's last second would be refused, and after a plain crash too. |
| Reject a mutator for any suspect number | An amount, or another table's id, would be refused by chance. |

## Wrong guesses

- **"A position names the history."** A socket outlasts a restart of Postgres, and its position then has the old history with new versions. Hence the message `line`.
- **"This replaces the clients' own list of lost inserts."** It was deleted, and seven tests failed. They take the ledger back under a running node, as resuming a snapshot of the whole machine does. No cut shows that, so the list stays.
- **"This replaces moving the sequences."** An id also lives in links, in an open form, and in the writes of the last release's clients. So that stays as well, but no write with a basis relies on it.

## What is left

- An id that the app keeps in memory, and uses after the new rows have come, has the new basis.

The cost in throughput was not measured. A write is about 40 bytes longer.
