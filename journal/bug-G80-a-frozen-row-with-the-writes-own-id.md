# G80. A frozen row passes for the own of the transaction that has its writer's id again (open)

**How it shows.** After a wraparound, `levada.own` is true of a frozen row whose `xmin` is the id of the write, or of a later transaction that is under way. That is about one transaction in 2^32 for each row.
By reading, the write can then miss a ban that commits during it and counts only together with that row. No test shows a whole write doing so.

**Found by.** The developer who fixed [G4](bug-G4-writes-rejected-after-a-wraparound.md), by reading.

**Why it is open.** SQL shows a frozen row's old `xmin`, and not that it is frozen. That takes the extension `pageinspect` and a superuser. We built no fix.

**Test.** `TestAFrozenRowIsNotTakenForTheOwnOfTheTransactionThatHasItsIDAgain` moves the counter with `pg_resetwal`, and is expected to fail.
