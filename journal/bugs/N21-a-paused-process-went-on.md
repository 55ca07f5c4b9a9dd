# N21. A process that a test had paused went on for a moment

**Found by.** A run of the project's own tests.

**How it showed.** On a loaded machine, `TestRandomWritesWithTemporaryIDs` gave up "waiting until the write is sent again" in about one run of 25. The client had already settled that write, although the test had frozen the tailer before making it.

**Cause.** `Process.Pause` only sent `SIGSTOP`. That stops a process once the thread that got the signal has been scheduled, and until then its other threads run.

**Fix.** `Pause` waits until /proc shows the process as stopped. No test was changed.

**Test.** That test, repeated by eight processes on two cores.

**Cost.** None. Without /proc, `Pause` is as it was.
