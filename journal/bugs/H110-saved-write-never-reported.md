# H110: a Go client that was killed never reported a saved write

If a Go client with storage was killed between storing a write as settled and calling `Observer.Settled`, no run ever reported that write. Its real ids and its mutator's value were lost to the app.

**Found by.** A tester of the clients.

**Cause.** The stored state kept only failures until they had been reported.

**Fix.** It keeps every outcome, with its ids and value, until it has been reported.

**Test.** `TestASavedWriteThatWasStoredJustBeforeACrashIsReportedAfterIt`.

**Cost.** With `Observer.Settled`, each step that settles a write stores the state twice, and after a crash a saved write may be reported twice.
The stored state has three more optional fields. An earlier build that reads them after such a crash reports the write as unknown.
