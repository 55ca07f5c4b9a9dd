# ADM6. A write was applied again after a new installation

**Found by.** An independent tester of restores.

**How it showed.** A phone queued a payment before its first sync. Postgres saved it, and the answer was lost. After `levada uninstall` and a new installation, the phone sent it again, and it was saved twice.

**Cause.** At an expiry of its id, a client trusted Postgres to know each write by its origin. A new installation knows none, and holds a write only by its basis, which this one lacked.

**Fix.** At an expiry, both clients hold a write that has been sent and has no basis, as one that may be saved.

**Tests.** `TestAWriteIsNotAppliedAgainAfterANewInstallation`.

**Cost.** Such a write also needs a person after an ordinary expiry, unless Postgres knows that it was settled.
