# E2. Without ticks, an idle node lost an alarm

**Found by.** The review of b9051ec.

**How it showed.** While Postgres or the log was down, a query that followed closely on an answer waited for 30 s, and a patch that had met a busy socket for up to an hour.

**Cause.** A worker set the engine's one timer before it took tasks. A task that has nothing to run yet sets an alarm when it is taken, and the worker then slept without looking again.

**Fix.** A worker that has found nothing to run polls once more before it sleeps.

**Tests.** `TestAnswersAndPatchesComeWithoutTicks`.

**Cost.** None.
