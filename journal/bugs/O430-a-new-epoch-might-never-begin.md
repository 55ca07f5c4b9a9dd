# O430, O450. A new epoch might never begin

**How it showed.** While autovacuum had a backlog of synced tables, or the app's sessions queued for `LOCK TABLE` on one, a new epoch did not begin. All sync and all writes stood still. No release had this bug.

**Found by.** A tester of the fix of O307 and O308, which caused it.

**Cause.** The mint gave away the lock that it had queued for, and then wanted every table at once. The next in the queue had the lock by then, or the cancelled autovacuum had moved on to another table.

**Fix.** The awaited lock is now the first statement of the publishing transaction, and is kept. That wait has no limit, so the mint keeps its place in the queue. It holds no snapshot, since the catalog cache is filled just before, so an index build does not wait for it. The first two attempts wait for no other table. The next 18 wait one and a half times `deadlock_timeout` for each, and keep what they have, which gets past any number of autovacuums. Later ones wait without a limit, as the last release did. The tests are `TestAMintEndsThoughSomeTableIsAlwaysLocked` and `TestAMintKeepsItsTurnAtATableWithAQueue`.

**Cost.** From the third attempt, migrations of one table can wait while the mint waits for others, and one that has begun to wait before the mint asks for its other table can lose a deadlock. An index build can still deadlock with the mint if the table's catalog entry changes in the moment between filling the cache and asking for the lock.

**What is left (O450).** From the 21st attempt, a migration or an index build can be aborted as in O307 and O308. The attempt that never held a table while it waited is the one that caused O430, and an outage without end is worse than a migration that must run again. `TestAMintNeverHoldsATableForLongWhileItWaitsForAnother` shows it.
