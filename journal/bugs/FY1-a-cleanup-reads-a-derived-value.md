# FY1. A cleanup that reads a derived value still undoes a logout (open, as part of TF1)

**Found by.** An independent tester of the fix of [TF1](TF1-a-cleanup-asked-for-the-former-user.md). It was so before that fix too.

**How it shows.** `onDestroy` reads `$derived(todos.data.length)`. After a logout, that user has a new client, which stores their rows. Our advice for the rest of TF1 did not avoid this, and now does.

**Cause.** Svelte computes the value again in the cleanup, and the binding takes no derived value for a cleanup, since an earlier Svelte would keep its closed client.

**Not built.** A derived value could get the closed client too, and read a signal that a microtask then sets, so that Svelte keeps nothing. The binding would then try to make an effect during renders and forks, which we had no time to test.

**Test.** The last in packages/testing/tf1.known.ts, which is expected to fail.
