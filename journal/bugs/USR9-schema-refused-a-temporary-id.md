# USR9. An argument's schema rejected a temporary id

**Found by.** An independent tester who built an app for field service from the manual.

**How it showed.** A mutator's schema said that `job_id` fits an `int4`. Offline, the call with a new job's id was rejected at once, and not kept.

**Cause.** The device checked the arguments before the real id was put in, and took the result as final.

**Fix.** If a write uses another's temporary id, the backend alone judges its arguments. For the guess, the schema is given 1 wherever it has refused such an id, and the id is put back in its output.

**Tests.** packages/server/test/ids-in-arguments.test.ts.

**Cost.** Other mistakes in such a call are rejected only by the backend. A schema that refuses 1, or transforms the id, leaves the write without a guess.
