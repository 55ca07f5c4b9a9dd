# APP4. A transaction inside a mutator erases a setting of the pooler's (open)

**Found by.** An independent tester of backends behind PgBouncer.

**How it showed.** With `connect_query='SET app.region = ...'`, a mutator that used `db.transaction()` left that setting empty on the server's connection. Later mutators, and the app's own API, saved `''`.

**Cause.** Such a transaction ends with `RESET ALL`, since Postgres cannot list custom settings, and a tenant that is set inside it must not outlast it. Only the settings whose names are known are made again.

**Fix.** None yet. Two were weighed, and neither was built. Resetting by names alone would let a setting with a computed name outlast its transaction, which is a leak. Ending the server's connection after each such mutator is exact, but costs a login for each write of the most common pattern behind a pooler. It is not even enough: the rest of that mutator still reads `''`, and nothing says whether a connection has such a setting at all.
Nor can `RESET ALL` be confined without names. Only a rollback undoes it, and that takes the transaction's writes too.

**Tests.** `packages/server/test/app4.known.ts`, which is expected to fail.

**Cost.** None.
