# CON1. An ORM saved a wrong value after a column's type had changed

**Found by.** An independent tester of connectors.

**How it showed.** A balance went from `int` to `numeric`. Before the backend's release, a deposit of 5 on 19.99 was saved as 24 by Prisma and Drizzle, and as 19.991 by Kysely.

**Cause.** Only the operations of `tx` were compared with Postgres's types. The app's SQL was compared only after five kinds of error.

**Fix.** Each statement of the app's notes its names. Before a commit and before any rejection, the columns that it names are compared. See [3201](../3201-which-columns-an-orm-uses.md).

**Tests.** packages/server/test/orm-migrations.test.ts.

**Cost.** One more round trip for a mutator whose own SQL names a synced column.
