# UPG4. A query that was migrating was `bad_query` by HTTP

**Found by.** An independent tester of upgrades.

**How it showed.** During a backfill of a tested column, or while a name waited for `--reassign`, its URL answered 400.

**Cause.** Every failure to read a declaration's params was called a misfit.

**Fix.** One that is for a migration is `migrating`, with status 503.

**Tests.** `TestAQueryByHTTPIsMigratingWhileANameWaits`.

**Cost.** None.
