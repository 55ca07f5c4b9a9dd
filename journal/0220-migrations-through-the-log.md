# Migrations through the log

**Problem.** Any DDL on a synced table, even a new index, ended the epoch ([012](0012-noticing-migrations.md)): every node copied
again and every client resynced. Rules changed only by restart, and so differed between nodes while one rolled.

**Who says what the schema is.** Options, weighed on paper:

1. Each node reads the catalog when it notices a change. The catalog is only ever the latest, so a node that is behind would
   read the wrong one, and no two would switch at one version.
2. The event trigger works out the next schema in SQL. That is a second copy of the rules for types, keys and indexes.
3. The trigger only *notes* a table's shape, in a published table, in the migration's own transaction. The tailer folds notes into a
   state, by a pure function, and puts each new schema in the log as an op.

**Choice.** 3. Two tailers come to the same bytes without talking. The state is recorded in Postgres before its commit is
delivered, for the next tailer and for first copies, which check it against their snapshot. There is a note for each table, not one for
all: two migrations at once each see the other's table as it was, and the later commit would have taken the earlier back.

A column has an id that lasts while its stored cells are good. A rename keeps it. A rewrite, which shows as a new file together with a new
stamp on the column, does not. The stamp was the catalog row's `xmin`. That missed adding and retyping a column in one
transaction, and `VACUUM FULL` changes it for a column that was added with a default. It is now the id of the column's default, which
retyping makes anew, or failing that `xmin` and `ctid`.

**Who says what the configuration is.** If each process stored its file at start, a rolling restart would take turns between two, and an old
node that came back would loosen a rule. So tables and rules are part of each table's note, and only `levada apply` changes them. The
exception is a node with its own log: there is no other process, and ignoring a tightened rule after an edit and a restart would be a trap.

**A rule that no longer fits** could have denied every row. But then `not exists` over its table is true, which is a wrong answer and
not a refusal. So its table's queries are refused, and its writes wait, since a rejection cannot be taken back. A refusal used to be
final. For this one, `migrating`, the node keeps the query; having clients ask again at each new schema would have raced with the schema.

**Without the trigger** the stream can show a table in a shape that no note has. The tailer then gives up the columns that do not fit,
there and then, which also follows from the stream alone. A column is trusted to have its default, or to have been renamed, only by a
note from the migration's own transaction. One guarantee of 012 is lost: a change of a table that was rewritten with the same types is now
delivered, beside stale rows, for a quarter of a second. Asking the catalog at that point would have made two tailers differ.

**Clients.** A table has a revision, and a schema's id begins with its latest one. From that alone a node knows which of a returning
client's tables are stale, however many migrations it missed, and the client empties the same ones. No schema is remembered.
