# C12. A logout did not end a tab without a database

**Found by.** The review of b9051ec.

**How it showed.** After the site's data had been cleared, or without Web Locks, another tab went on showing and syncing the user's rows after
`logout`.

**Cause.** A tab heard of a logout only when its open database was deleted.

**Fix.** Every client in a browser also listens on a BroadcastChannel for it, whatever its storage.

**Test.** "a logout ends a tab" in packages/client/test/chromium.test.ts.

**Cost.** None that we know of.
