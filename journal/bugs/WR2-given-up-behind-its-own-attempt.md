# WR2. A mutator that waited for a service was given up

**Found by.** An independent tester of writes.

**How it showed.** A service hung for 130 s, and a proxy before the backend answered 504 after 15 s. The write was rejected as `gave_up`.

**Cause.** Each retry first waited behind the abandoned attempt, which kept it from counting as hung. A claim that had been held for 18 s then passed for 18 s of work, although it was idle.

**Fix.** A long claim counts only if its time went to statements. A wait for a lock, a standby or the WAL is not such time, and the backend measures from the mutator's start and not from before the claim.
A proxy may give any status, so no other failure counts while the mutator's transaction is still open. The node and the backend compare times by the monotonic clock.

**Tests.** internal/write/proxy_test.go.

**Cost.** One query for each failure that is about to be probed. A backend that answers 500 and leaves its transaction open no longer gets that write given up.
