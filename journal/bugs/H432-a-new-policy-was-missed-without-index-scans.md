# H432. With index scans off, a new policy was missed

**How it showed.** As [W161](W161-a-new-trigger-or-policy-sees-older-rows.md) did, in a session with `enable_indexscan = off`.

**Found by.** A tester of the fix of W161.

**Cause.** The check counts the entries that it takes from an index, and was planned without one.

**Fix** (`costs` in packages/server/src/rewrites.ts). That setting is on while the check is planned.

**Test.** packages/server/test/attachments.test.ts.

**Cost.** None.
