# C19. A rejection that was stored as the app died was never reported

**Found by.** The review of b9051ec.

**How it showed.** The app died between the commit that stored a rejection and its report. After the reload the write was gone, and `onFailedWrite`
heard nothing.

**Cause.** The outcome replaced the write, and a tab reported only the writes that it had seen pending.

**Fix.** A failed write's contents stay with its outcome until some tab has reported it. A tab that finds such a record reports it, and keeps it for
its first listener if it has none yet.

**Test.** packages/client/test/reload.test.ts.

**Cost.** One more transaction after each exchange that settles a failed write. If the app dies just after the report, the next load reports the write
again.

**The Go client** had the same window, between `Storage.Save` and `Observer.Settled`. With such an observer, it now saves a failure with the state, and
saves again once it has told of it. `TestARejectionThatWasStoredJustBeforeACrashIsReportedAfterIt` shows that.

**Found later.** An earlier page's write that was rejected just after a load, before any component had a listener, was heard by nobody. That failure now
waits for the page's first listener too.
