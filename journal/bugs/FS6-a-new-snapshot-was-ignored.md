# FS6. In Svelte, a snapshot that changed with a query's argument was ignored

**Found by.** An independent tester of the fixes to devices, in Chromium. No release had it.

**Cause and fix.** [The attempt at TF1](TF1-a-cleanup-asked-for-the-former-user.md) kept a copy of the provider's scope. We reverted it.

**Test.** packages/testing/former-values.test.ts fails if a read is given such a copy.
