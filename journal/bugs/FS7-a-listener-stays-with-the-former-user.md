# FS7. In Svelte, a listener stays with the former user after a transition

**Found by.** An independent tester of the fixes to devices.

**How it shows.** One user signs out and another signs in while the page fades out. `useFailedWrites` is never called again. `usePreload` has the same code.
With [the attempt at TF1](TF1-a-cleanup-asked-for-the-former-user.md), the whole page kept the former client. Reverting that ended this half, and FS2, FS3 and FS6.

**Cause.** `useSubscription` follows its source through `toStore`, whose effect has a root under the component. If that effect becomes dirty while its branch is paused, it never runs again.

**Fix.** These two and `usePresence` use an effect of the component itself, which Svelte pauses and resumes with it. Plain JavaScript gets one from `run` in `svelte/legacy`.
An effect without an owner would also run while the page fades out, when the app's function has no user and may throw.

**Test.** "useFailedWrites and usePreload in Svelte follow a user who signs in while the page fades out" in packages/testing/former-values.test.ts.

**Cost.** Svelte has deprecated `run`, so a later major version may need another way.
