# H220. A job that keeps replacing a nested view starves a mutator (open)

**How it shows.** A view reads a `security_invoker` view, and the backend's role has only column privileges on the table beneath. While a job replaces the outer view during every run, the mutator waits. It is saved once the job stops.

**Found by.** A tester of the fix of H210. The fixes of H61 and H161 caused it; they stay, since H61 saved wrong answers.

**Cause.** A repeated run locks the view. `LOCK` recurses into the inner view, and there asks for privileges on the whole table. `locksToHold` looks only at the outer view's options.

**No fix has been built.** One could take every view's lock late, as for a `security_invoker` view.

**Test.** packages/server/test/h220.known.ts is expected to fail.
