# FB5. Behind a pooler, mutators waited 2 s each to look for a ban

**Found by.** An independent tester of the mutators' fixes.

**How it showed.** Under a session rule with `unless`, and with five server connections in PgBouncer, 30 users saved about 60 writes in 15 s. The last release saved 2,162.

**Cause.** The fix of N11 asks on a second connection. All of the pooler's were held by mutators that waited for one.

**Fix.** The mutators of a pool share one such connection. It stays in a transaction, without a snapshot or a lock on a table, so the pooler leaves it its place. It is given up after an idle second, and taken again before the next mutator begins.

**Tests.** packages/server/test/sessions.test.ts.

**Cost.** A backend asks these questions one at a time. Mutators can still wait 2 s if they fill the pooler as the backend's first writes, or while none has asked for a second.

**Turned down.** Remembering to lock the bans' tables at once would make every ban wait for all mutators.
