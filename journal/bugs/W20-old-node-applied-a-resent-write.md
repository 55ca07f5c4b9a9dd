# W20. The node that first had a write applied it again

**Found by.** The review of b9051ec.

**How it showed.** As [P2](P2-write-applied-twice-after-ledger-behind.md), with a restore in place of a failover.

**Cause.** The same.

**Fix.** The same.

**Test.** `TestANodeThatWasCutOffAcrossARestoreAppliesNoWriteAgain` is the case itself. See also `TestAWriteCannotBeAppliedUnderAnIDThatItsClientHasLeft`.

**Cost.** None beyond that.
