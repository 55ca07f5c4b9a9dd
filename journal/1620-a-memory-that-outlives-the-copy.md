# 1620. A memory of the rules that outlives the copy

**The problem.** After a restore of Postgres, only the nodes' folders know the later rules and which columns were synced. They knew that only through a whole copy.
A new format ([TR5](bugs/TR5-an-upgrade-forgot-the-rules.md)), an interrupted copy ([TR8](bugs/TR8-an-interrupted-copy-forgot-the-rules.md)) or damage made them forget.

**The decision.** The folder has a checked file, `copy.schema`, with the last schema, its epoch and its database. It is replaced atomically.

- A whole copy always comes first, so nothing changes for a node that has one.
- At a start, the head of an unusable copy's manifest, or an unfinished load, comes before the file. That covers the folders of earlier releases.
- Without a copy, the memory counts only for the database of the same identity. It then does what a node does that has been stopped since, which was already safe.
- It never refuses a database. A folder without a copy may still be pointed anywhere.

**Turned down.**

| option | why not |
|---|---|
| Only reading the earlier manifest | It leaves the wipe before each new copy, and damage. |
| Keeping only the rules | Closing a table, and opening one after a dump, also need its columns. |
| Writing at every migration | It costs the whole schema and two flushes each time. A column that the memory lacks only stays hidden, so only a lost column or another configuration is written at once. |
| No new copy until the file is written | On a full disk, only the wipe makes room. |
| Believing a manifest that fails its checksum | A wrong time in it would close tables without a restore. |

**Cost.** One file of the schema's size. Two more flushes for each new copy, apply, or migration that takes a column away.
If an earlier release's manifest or origin is ruined before this release has started on the folder, its only record is gone, and it counts as emptied.
