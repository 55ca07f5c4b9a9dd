# CON8. An old backend saved a new column as NULL

**Found by.** An independent tester of connectors.

**How it showed.** A new app passed a row with a new column. Drizzle saved it without that value, and Prisma's error rejected the write. Prisma also rejected a write to a row with a new label.

**Cause.** Neither ORM sends such a field to Postgres, so nothing failed that the backend compared.

**Fix.** The backend notes the fields that Drizzle leaves out and that Prisma refuses. If one is a column that its schema lacks, the node is asked whether that is synced. See [3201](../3201-which-columns-an-orm-uses.md).

**Tests.** packages/server/test/orm-migrations.test.ts.

**Cost.** A row with a field that Drizzle lacks costs a query of the catalog. If that field is a column which is not synced, the mutator runs twice.
