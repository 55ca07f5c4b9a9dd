# FE1. An attempt that was left at its deadline went on holding its client's lock

**Found by.** CI, in one run of `TestAWriteThatOutlastsAnAttemptIsGivenUp`.

**How it showed.** A write of 101 slow operations was not given up within a minute.

**Cause.** Only one cancel ended an attempt that had passed its deadline, and Postgres ignores a cancel between two statements. The test's deadline falls where one statement ends. That run left no log, so this is inferred.

**Fix.** The watchdog ends the process of such an attempt.

**Test.** A further case of that test, whose trigger swallows the cancel.

**Cost.** One statement for each attempt that passes its deadline.
