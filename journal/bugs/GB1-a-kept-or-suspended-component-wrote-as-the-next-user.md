# GB1. A kept or suspended component wrote as the next user (open, as part of FY2)

**Found by.** An independent tester of the fix for [FY2](FY2-a-cleanup-wrote-as-the-next-user.md).

**How it showed.** When the user changed from 1 to 2, a cleanup saved user 1's draft as user 2, in every run. In Vue 3.4.38 and 3.5.49, the editor was in a `KeepAlive`, or in a `Suspense` whose next branch is async. In production builds of Solid 1.8.0 to 1.9.21, the user changed in a transition. Solid 2 held.

`21c69ec5` has all cases but one, which came with FY2's fix: `onDeactivated` in Vue 3.4, in a `KeepAlive` that is keyed by the user.

**Cause.** By reading. In Vue, the effect that notes the shown client still runs in a deactivated component and in a branch that is being replaced, and nothing begins at `onDeactivated`. In a transition, Solid 1 runs an owner's own cleanups at once and disposes of its children at the commit, so the binding's last child is too late.

**Fix.** None was tried, since no time was left to test one. FY2's entry lists these cases. The manual and the changelog no longer promise a closed client, and say to keep the client in a constant at setup.

**Test.** The `KeepAlive` case is in packages/testing/fy2.known.ts, and is expected to fail.
