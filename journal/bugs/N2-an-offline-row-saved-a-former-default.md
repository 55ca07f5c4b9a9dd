# N2. An offline row was saved with a former default

**Found by.** An independent reader of the limits, which admitted it.

**How it showed.** A default became "private". An offline device inserted a row and saved it whole, and it was stored as "public".

**Cause.** A pending row shows the defaults that the device knows, and a write sent every field.

**Fix.** The replica knows which columns of a pending row some write has set. An update or upsert that has the whole row leaves out each other column whose value it repeats. A write that names only some columns sends them all.

**Tests.** "a device that was offline while defaults changed does not save the old ones with a whole row" in packages/client/test/changed-defaults.test.ts.

**Cost.** `{ ...row, audience: "public" }` cannot be told from `{ ...row }` while the row shows that default, so it too leaves the column to Postgres.

**What failed.** The fix does not reach a row that is passed to a mutator, copied to another row, or kept by the app and saved after its insert is settled. Only showing no defaults would, which changes the types of every app.
