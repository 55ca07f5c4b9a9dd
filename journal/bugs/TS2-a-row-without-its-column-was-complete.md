# TS2. Rows that lacked a column were complete in TypeScript

**Found by.** A review of the fix of NAT13.

**How it showed.** While a column was backfilled, a `complete` result had `undefined` there, against its type. A form could save that as NULL.

**Cause.** A node answers a query of whole rows with the columns that it has.

**Fix.** Such a result is `partial`, with the reason `migrating`, while it lacks a column of the app's schema. It keeps its rows.

**Tests.** `changed-defaults.test.ts`.

**Cost.** `fetch` of whole rows waits for the backfill. A query that selects other columns does not.
