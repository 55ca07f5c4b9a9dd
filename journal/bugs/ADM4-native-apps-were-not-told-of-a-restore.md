# ADM4. Native and Go apps were never told that a restore had lost their writes

**Found by.** An independent tester of restores.

**How it showed.** After a restore by the manual, TypeScript showed `ledger_behind`. A native app only saw its row go.

**Cause.** The core started a new group, and kept nothing of why.

**Fix.** The status has a `notice` for the rest of the run. It is stored until the app has had it, so a kill in the background does not hide it.

**Tests.** `TestTheLossOfSavedWritesIsShownUntilARunHasBeenToldOfIt`.

**Cost.** The stored state has one more optional field, which earlier releases ignore.
