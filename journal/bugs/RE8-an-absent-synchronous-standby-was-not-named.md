# RE8. An absent synchronous standby was not named

**Found by.** An independent tester of recovery.

**How it showed.** All sync had stopped. The log was silent, `levada status` pointed to the log, and `levada doctor` passed and suggested dropping the standby's slot.

**Cause.** Only the replicas that Levada awaits by position counted as obstacles. The tailer's warning came between two barriers, and the first barrier never returned.

**Fix** (`Standbys.Shortfall`). If fewer standbys are connected than `synchronous_standby_names` needs, all three name those that are away. The tailer logs that from the connection that never waits.

**Tests.** `TestTheSynchronousStandbysAreNamedOnceTooFewAreLeft`.

**Cost.** Each look at the standbys also lists the names of all senders.
