# D26. A damaged write was called rejected

**Found by.** An independent reader of the promises.

**How it showed.** By reading: a copy of the device may have saved it under another client id.

**Cause.** The stand-in that uses up its id has no origin, and its rejection was passed on.

**Fix.** It is reported as `unknown`. An outcome that the ledger has for the write itself still counts.

**Tests.** "with a write that is cut short" in packages/client/test/storage.test.ts.

**Cost.** None.
