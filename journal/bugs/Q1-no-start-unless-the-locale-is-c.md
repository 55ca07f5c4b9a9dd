# Q1. No node started on a database whose default collation was not C

**Found by.** The review of b9051ec.

**How it showed.** On an `en_US.UTF-8` database, the usual kind, the tailer dropped and made its slot twice a second, for ever. Each time it logged
that "a migration came while it was being minted".

**Cause.** The ledger's key had the database's default collation, so its type differed from the one that nodes have built in. `state.seal` said so,
but `state.check` turned every error of `seal` into "a migration is under way". No test saw it, because every test's Postgres had the locale C.

**Fix.** The ledger has one type on every database ([702](../0702-no-node-started-on-an-ordinary-database.md)). `state.check` now returns the error of `seal` as it is.
Every private Postgres now has ICU's `en-US` as its default collation, and those of the tests have a time zone that is nine and a half hours from UTC.
We chose ICU because a machine need have no locale of the C library but C. The arguments of `initdb` are now part of a cached template's name.

**Tests.** `TestADatabaseIsServedWhateverItsDefaultCollation`, `TestAChangedLedgerIsNamedAsTheReason` and `TestTheTestsServersAreOrdinaryOnes`.
The oracle and the test of random values ask for a database with the locale C by name, and so does the lab unless a workload has `human_order`.

**Cost.** A new private database of `levada dev` has `en-US` in place of `und`. The two have the same order.
