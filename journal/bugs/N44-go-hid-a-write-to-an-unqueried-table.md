# N44. With over 64 tables, the Go client did not show a write to a table that it had not queried

**Found by.** An independent reader of the limits, which admitted it.

**How it showed.** By that reading, and not by a run: offline, such a write would be missing from every query.

**Cause.** The client asked for only the tables of its queries. Unlike the TypeScript client, it has no schema of its own for the others.

**What failed.** We had it ask for the whole schema. A client of 100 tables was then sent all of them after every migration, which `TestAClientOfALargeSchemaIsToldOnlyOfTheTablesThatItUses` forbids, so we undid that. [2603](../2603-comparing-the-tables-that-a-device-lacks.md) has the fix.

An offline client can show a write only to a table that it was told of beforehand, and it may write to any. So every fix must send it all tables at least once, which that test also forbids for a first load.

## `status.outdated` in TypeScript

**What failed.** Without `subset` in the hello, packages/client/test/n44.known.ts passes. But the release promises that a device is sent only the tables that it uses. With 500 tables, every device would get 983 KB at each migration, and store its whole replica again ([1090](../1090-a-schema-is-a-set-of-tables.md)).
A late notice is the smaller harm, since it comes with the first rows of that table. So we undid it.

**What could fix it.** The node would have to judge the app's schema, so a hello would need a digest of each table, computed alike in Go and TypeScript. The node would add those that differ to the subset. A variant of that was built.
