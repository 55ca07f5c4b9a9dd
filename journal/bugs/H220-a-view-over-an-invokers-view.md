# H220. A job that keeps replacing a nested view starved a mutator

**How it showed.** A view reads a `security_invoker` view, and the backend's role has only column privileges on the table beneath. While a job replaces the outer view during every run, the mutator waits. It is saved once the job stops.

**Found by.** A tester of the fix of H210. The fixes of H61 and H161 caused it; they stay, since H61 saved wrong answers.

**Cause.** A repeated run locks the view. `LOCK` recurses into the inner view, and there asks for privileges on the whole table. `locksToHold` looked only at the outer view's options.

**Fix.** A view is locked late if a `security_invoker` view is beneath it, at any depth. Locking every view late is shorter, but would let a job win more runs against an ordinary view.

**Test.** The second case of packages/server/test/repeated-jobs.test.ts.

**Cost.** As for H210, the job still wins a run if it begins between the run's wait for it and the run's lock.
