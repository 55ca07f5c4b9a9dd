# Noticing migrations

Replaced by [220](0220-migrations-through-the-log.md).

**Problem.** DDL is not in the stream, and some of it changes rows: `ADD COLUMN ... DEFAULT`, `ALTER COLUMN ... USING`,
renaming an enum label, attaching a partition. An epoch must end at those, and not at the rest, since each new epoch makes
every client resync.

**Options.**

1. The stream's Relation messages alone. They come only with the table's next change, and `USING n + 1` leaves them the same.
2. An event trigger that judges each command by its tag and objects. That is a second description of what matters, which
   would drift from the one that builds the schema.
3. One SQL function, `levada.shape`, that gives all that an epoch assumes and nothing else. The schema is built from it. The
   event trigger, the tailer's poll, a first copy and a node asking for the epoch all compare it with the recorded one.

**Choice.** 3 (cc3468f). On Tallyboard a comparison takes 6 to 8 ms, and 20 ms on a new connection (busy machine). The app's
DDL pays that once for each statement, except on temporary tables. The trigger inserts a row into a published table, so the stream
stops at that commit. An update of the epoch's row would have made concurrent migrations wait for each other; a logical message
could be forged by any role.

**Rewrites.** `USING n + 1` changes no shape. A new file does not prove a rewrite, since `TRUNCATE` and `VACUUM FULL` make one
too. A new `xmin` on the column's catalog row does not either, since `SET DEFAULT` makes one. A rewrite does both, so the
epoch records both, and the tailer renews the record whenever only one has moved.

**Without the trigger,** which needs a superuser, the tailer compares at each Relation message and four times a second. No change
of a migrated table is delivered, but other tables' commits can be, for that quarter of a second. Comparing before each delivery
would close the gap at 6 ms a time, and was not built.

**Partial indexes** were first built whole, which turned a query for a few rows into a scan. Printing a predicate locks its table, so
the shape has only a hash of it, and the text is read when the schema is built (4261a94). The reader keeps the conjuncts that it
understands. A mistake there can cost speed only, as the copy and the planner go by the same restrictions.

**Left for later.** A new index or a new empty partition could be followed within the epoch. The commit and the new shape are
both known; what is missing is a way to tell the nodes.
