# GB3. `useClient` inside `onSettled` halted Solid 2

**Found by.** An independent tester of the fix for [FY2](FY2-a-cleanup-wrote-as-the-next-user.md), with which it came.

**How it showed.** In a development build of Solid 2.0.6, `onSettled(() => { useClient()() })` threw `CLEANUP_IN_FORBIDDEN_SCOPE`, and the app halted.

**Cause.** `useClient` had begun to call `onCleanup`, which Solid 2 forbids there.

**Fix.** If Solid refuses the cleanup, that `useClient` only follows the provider, as it did before.

**Test.** "in development, Solid 2 allows useClient inside onSettled" in packages/testing/leaving.test.ts.

**Cost.** None was measured.
