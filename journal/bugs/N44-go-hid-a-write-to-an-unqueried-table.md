# N44. With over 64 tables, the Go client did not show a write to a table that it had not queried

**Found by.** An independent reader of the limits, which admitted it.

**How it showed.** By that reading, and not by a run: offline, such a write would be missing from every query.

**Cause.** The client asked for only the tables of its queries. Unlike the TypeScript client, it has no schema of its own for the others.

**What failed.** We had it ask for the whole schema. A client of 100 tables was then sent all of them after every migration, which `TestAClientOfALargeSchemaIsToldOnlyOfTheTablesThatItUses` forbids, so we undid that. The bug is open.

An offline client can show a write only to a table that it was told of beforehand, and it may write to any. So every fix must send it all tables at least once, which that test also forbids for a first load.
