# FO3. A new slot is slow on Postgres 18 (open)

**Found by.** An independent tester of the fixes.

**How it shows.** Six million rows are written while a copy's slot waits for an open transaction. The node is ready 25 s after that transaction, in place of 1.6 s.

**Cause.** The fix of [UK1](UK1-making-a-slot-crashed-postgres-18.md) has Postgres write each change to a file by itself.

**Why it is open.** Without that fix Postgres can crash, which is worse. The only other way around the crash that we know is unlimited decoding memory, which could exhaust the server. Once Postgres has mended its fault, `prepareForSlot` should pass over those releases.

**Test.** `TestASlotThatIsBeingMadeSpillsNoSmallTransaction`, which is expected to fail.
