# FP2. Results that the Go client had gathered filled its ledger

**Found by.** An independent tester of the fixes to devices.

**How it showed.** A long queue of mutators with results of 20 KB had its socket closed as `write_gap` again and again.

**Cause.** Since HS6's fix the client acknowledges nothing while it gathers patches, and the ledger holds 64 KiB of outcomes.

**Fix.** It stops gathering at 8 KiB of outcomes.

**Test.** `TestLongResultsAreAcknowledgedBeforeTheyFillTheLedger`.

**Cost.** A queue with such long results is replayed after each, as before HS6's fix.
