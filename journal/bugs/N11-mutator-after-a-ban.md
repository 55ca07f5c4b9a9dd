# N11. A mutator committed after a ban that was a new row

**Found by.** An independent tester of the known limits.

**How it showed.** Under `unless`, a ban committed while a mutator waited for a service. The mutator was then saved.

**Cause.** There is no row to lock, and the mutator's snapshot hides the new one.

**Fix.** Such a rule is tested again before the commit. At `READ COMMITTED`, a deferred trigger of the ledger does that for any backend, unless the mutator has itself written the rule's tables.
`@levada/server` asks on another connection. If it gets none in 2 s, it runs the mutator again with those tables locked. A backend in another language at a stronger level must ask likewise.

**Tests.** packages/server/test/sessions.test.ts, internal/write/ban_test.go.

**Cost.** One more query for each mutator under such a rule, and up to two more connections for each backend.

**Turned down.** Always locking the tables would make every sign-in and sign-out wait for all mutators. A trigger on the app's table needs its owner's rights.

**What stays open.** A backend in another language that runs under a snapshot and does not ask: internal/write/known_n11_test.go. No query of such a transaction can see the ban.
A lock in `levada.claim` comes after the snapshot, so it would miss a ban in between. Refusing a commit that has no proof of a second look would stop every mutator of the released `@levada/server` under such a rule.
