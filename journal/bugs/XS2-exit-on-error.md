# XS2. With `exit_on_error`, a node never became ready

**Found by.** An independent tester of unusual settings.

**How it showed.** Each new epoch failed with "FATAL: LV003".

**Cause.** Levada's functions raise and catch errors, and that setting ends the session at any error.

**Fix.** The connections that read Postgres, and those that run clients' writes, turn it off. The app's own sessions keep it, also while they run Levada's triggers.

**Tests.** `TestADatabaseThatEndsSessionsOnAnyErrorIsSynced`.

**Cost.** None that we know of.
