# C6. Signing in again gave the ended client

**Found by.** The review of b9051ec.

**How it showed.** After `logout`, `clientPerUser` gave the same user the ended client, so nothing loaded and every write was rejected.

**Cause.** It compared only the user.

**Fix.** It makes a new client once `close` or `logout` has resolved. Until then a render gets the ended one, so it cannot make the database anew in
the middle of a logout. Another tab, which does not know when the logout is over, waits two seconds.

**Test.** "a logout has clientPerUser make a new client" in packages/client/test/chromium.test.ts.

**Cost.** An app that goes on asking for the user's client after a logout, and still has a good token, syncs that user's rows again. That cannot be
told from signing in again.
