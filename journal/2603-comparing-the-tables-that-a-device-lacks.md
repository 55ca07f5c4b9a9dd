# 2603. Comparing the tables that a device lacks

With over 64 tables, a device is told only of those that it has queried ([1090](1090-a-schema-is-a-set-of-tables.md)). So `status.outdated` came late for the others, and an offline Go client could not show a write to one ([N44](bugs/N44-go-hid-a-write-to-an-unqueried-table.md)).

| option | why not |
|---|---|
| Send the whole schema | 983 KB for 500 tables, to each device at each migration. |
| Add the tables that differ to the device's subset | Any added column would have every device store its replica again. |
| Put the app's digests in each hello | 5 KB in each resume, which is otherwise about one. |
| Have the node judge the app's schema | The rules of fitting would be written twice. |
| **Ask by digests, once for each version of either schema** | Chosen. The node describes the tables that differ, outside the replica, and the client judges them as it does all others. |

Go and TypeScript must compute the same digest. If they do not, a table is described needlessly, and no verdict is wrong. A test counts those descriptions.
The verdict is stored with a hash of the app's schema, since another tab may run another version.

A Go program has no schema. Nothing but a node can tell it a table's key and types, and an offline client cannot ask. So the program names such tables beforehand, in `Options.Tables`. We did not guess a layout from the written values.
