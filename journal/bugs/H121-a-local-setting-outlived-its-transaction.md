# H121. A local setting outlived the ORM's transaction

This is the first attempt. [A later note](H121-settings-outlasted-a-transaction.md) has the fix.

**How it shows.** In a mutator, an ORM's transaction ran `SET LOCAL`. The setting, which may be a role or a tenant, still held for the statements after its commit.

**Found by.** A tester of the clients.

**Cause.** The ORM's `BEGIN` and `COMMIT` are not sent, since its transaction joins the mutator's. Postgres keeps a local setting until the real transaction ends, also past the release of a savepoint.

**What was tried, and undone.** Before such a transaction ran `SET LOCAL` or `set_config(name, …, true)`, the handler read the setting, and put the value back at the ORM's `COMMIT`.
[That broke deferred triggers](H183-deferred-triggers-lost-their-settings.md). It also missed a setting that a function makes, or whose name is computed, and transactions that run at once still shared their settings.
Comparing all settings would not find those, because `pg_settings` does not list an app's own, such as `app.tenant`.

**Test.** packages/server/test/h121.known.ts.
