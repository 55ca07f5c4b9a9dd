# FS2. In Svelte's async mode, a new user was shown the former user's rows

**Found by.** An independent tester of the fixes to devices, in Chromium. No release had it.

**Cause and fix.** [The attempt at TF1](TF1-a-cleanup-asked-for-the-former-user.md) kept a copy of the provider's scope. We reverted it.

**Test.** packages/testing/former-values.test.ts fails if a read is given such a copy.
