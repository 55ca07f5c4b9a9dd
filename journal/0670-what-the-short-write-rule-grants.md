# 670. What the single `write` rule grants

**The problem.** After [530](0530-write-rules-for-each-verb.md), a table with only a `write` condition protected the columns that a rule or a key depends on. The scripts
that had found the weakness still did five of their harms with that configuration. A member made their own `role` "admin", where only the app's backend read the role. They changed a colleague's `author` and `created_at`, and in
Tallyboard an issue's `creator_id`; none of those has a foreign key. They deleted audit rows through a cascade. And they reset an unsynced column by deleting their row and inserting it again.
We wanted all of these to fail by default, while a table with only `write` stays useful.

Only the last option was built.

| option | verdict |
|---|---|
| `write` says who, and without a list no column may be set | It is the only complete answer. But the short form would then allow nothing, so it would be valid in name only. |
| The same, with a flag like `--any-query` that brings the old meaning back | Every existing app would set the flag, and be as open as before. |
| Protect every integer and `uuid`, since any may be a reference or a balance | It needs no guess about names. But `priority`, `position` and `quantity` are among the columns that apps edit most, and a text id would stay open. |
| Protect every column that has a default | It catches `role` and `created_at`, but also `done` and `status`, and misses `author`. |
| Protect every table that a rule's subquery reads | Under "you may edit the items of your lists", nobody could name a list. |
| **Grant plain content only,** going by the rules, the keys and the column's name | Chosen. |

**Columns.** A table in which a rule looks the user up by its primary key describes users or their memberships, so all of its other columns need a list. That covers `role` and `credits` with no guess about names.
A column whose name has a word such as `id`, `author` or `created` is treated as a foreign key is: an insert may set it, and an update may not change it. One with `role` or `admin` in its name is treated as if a rule read it.
Names are a guess, but a wrong guess is cheap and loud: the first such write is rejected, with the name of the list to add the column to.

**Deletes.** `write` no longer grants a delete that destroys what the client could not write. A `delete` rule of its own still does. A node's schema has neither unsynced columns nor unsynced tables, so the delete's own
statement asks Postgres's catalog, by two indexed lookups. Putting those facts in the schema would have made a foreign key on any unrelated table a migration for every node.

At first a reset was refused for tables with lists too. Our own example of the test kit then failed: an author could not delete a post, since inserting it again would reset `published`. Whoever lists an insert's columns has
said that the others take their defaults, so only `doctor` speaks up there.

**What is left.** An invoice's `paid` is plain content to us. An insert can name anybody as the author, unless its condition says otherwise; a list would not prevent that either. `levada doctor` still names each writable table that has no list.
