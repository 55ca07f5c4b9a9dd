# FW2. A closing client's write outlives a logout (open)

**Found by.** An independent tester of the last fixes.

**How it showed.** One client wrote and began to close, and another of that user logged out. The write was stored after the wipe, and saved at the next sign-in.

**Cause.** A closing client no longer hears of a logout, and the logout does not wait for it.

**Not built.** The logout could wait for the page's closing clients. It would have to do so without letting a client that waits behind them miss the wipe.

**Test.** packages/client/test/fw2.known.ts is expected to fail.
