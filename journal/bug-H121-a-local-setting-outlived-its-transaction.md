# H121. A local setting outlived the ORM's transaction (narrowed)

**How it showed.** In a mutator, an ORM's transaction ran `SET LOCAL`. The setting, which may be a role or a tenant, still held for the statements after its commit.

**Found by.** A tester of the clients.

**Cause.** The ORM's `BEGIN` and `COMMIT` are not sent, since its transaction joins the mutator's. Postgres keeps a local setting until the real transaction ends, also past the release of a savepoint.

**Fix** (packages/server/src/settings.ts). Before such a transaction runs `SET LOCAL` or `set_config(name, …, true)`, the handler reads the setting. It puts the value back when no library's transaction is open any more.

**Test.** packages/server/test/orm.test.ts, with each ORM.

**Cost.** Two more statements for each such setting.

**What is left** (packages/server/test/h121.known.ts). A setting is missed if a function makes it, or if its name or the `true` is computed. Comparing all settings would not find it, because `pg_settings` does not list an app's own, such as `app.tenant`.
Transactions that run at once share one connection, and so their settings.
