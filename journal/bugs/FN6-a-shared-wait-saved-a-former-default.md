# FN6. A wait that writes shared let a former default be saved

**Found by.** An independent tester of the fix of [FL4](FL4-rows-that-look-like-copies-wait.md).

**How it showed.** A device came back while a migration made a default "private". Its insert waited for the migration, and its update of the whole row then made the post public.

**Cause.** The outcome of an earlier write, to another table, released the update before its insert had run. We had known of that window and taken it for short, but a migration's lock holds it open.

**Fix.** FL4's fix is undone.

**Test.** "a whole row brings back no default that changes while its insert waits for the migration" in packages/client/test/changed-defaults.test.ts.

**Cost.** FL4 is open again.
