# N11. A mutator committed after a ban that was a new row

What stayed open was ended by [2022](../2022-a-mutator-that-may-cover-a-ban-runs-again.md).

**Found by.** An independent tester of the known limits.

**How it showed.** Under `unless`, a ban committed while a mutator waited for a service. The mutator was then saved.

**Cause.** There is no row to lock, and the mutator's snapshot hides the new one.

**Fix.** A deferred trigger tests such a rule again at the commit, for any backend and at any isolation level. Under a snapshot it reads the latest rows from inside a cascade ([1521](../1521-reading-past-a-snapshot.md)).
It queues itself again after a `SET CONSTRAINTS`. A mutator may end its own session, but another's row in a plain table of bans stops that one too.

**Tests.** internal/write/ban_test.go, packages/server/test/sessions.test.ts.

**Cost.** Each mutator under such a rule runs it twice more, and makes up to four rows of an unlogged table. One that commits as a `replica` waits unless Levada's role may change that setting.
If the rule has a subquery of its own, or is a `while` that does not name the user, nothing says whose work has ended the session. A mutator then passes if it has ended that itself too, or at `READ COMMITTED` if it has written the rule's tables.

**Turned down.** Always locking the tables would make every sign-in and sign-out wait for all mutators. A trigger on the app's table needs its owner's rights.

**What failed.** At first only `@levada/server` asked, on a second connection, which left other backends unprotected. The trigger alone [then missed bans](FN8-the-look-at-the-commit-missed-bans.md) that this had caught. So both look now.
That takes one more query for each such mutator, and up to two more connections for each backend. If it gets none in 2 s, the mutator runs again with the rule's tables locked.

**What stays open.** A backend in another language that does not ask, and whose mutator covers the ban by its own changes: internal/write/known_n11_test.go. No snapshot that SQL can get has both the latest commits and the rows that the transaction has deleted.
