# H38. A role that `SET LOCAL` hid outlived its mutator

**How it showed.** After `SET ROLE anon` and `SET LOCAL ROLE NONE` in a mutator, the connection stayed `anon`, and its next write failed.

**Found by.** A tester of the fix of T30.

**Cause.** The backend's identity was restored only if the current one differed.

**Fix.** It is always restored, in the statement that reads the current one.

**Test.** The last case of `packages/server/test/role.test.ts`.

**Cost.** Two calls of `set_config` in every mutator, and no further round trip.
