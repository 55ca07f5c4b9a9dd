# FS7. In Svelte, a listener stays with the former user after a transition (open)

**Found by.** An independent tester of the fixes to devices.

**How it shows.** One user signs out and another signs in while the page fades out. `useFailedWrites` is never called again. `usePreload` has the same code.
With [the attempt at TF1](TF1-a-cleanup-asked-for-the-former-user.md), the whole page kept the former client. Reverting that ended this half, and FS2, FS3 and FS6.

**Cause.** `useSubscription` follows its source through `toStore`, whose effect has a root under the component. If that effect becomes dirty while its branch is paused, it never runs again.

**Why it is open.** We built no fix. An effect without an owner would go on running, but also while the page fades out, when the app's function has no user and may throw.

**Test.** packages/testing/fs7.known.ts, which is expected to fail.
