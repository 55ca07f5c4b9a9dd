# H21. `refreshToken` disconnected all tabs while the app could give no token

**How it showed.** A tab that did not lead called `client.refreshToken()` while the sign-in service was down. All tabs went offline, though the leader had a good token.

**Found by.** A tester of the fixes to the client's storage.

**Cause.** [The fix for H7](H7-refresh-asked-another-tab.md) took the lead first, and asked for a token afterwards.

**Fix.** The tab asks first, and again after each failure, as a leader does. It takes the lead once it has a token, and its session starts with that one.

**Test.** "stay online while the one that asks for a token is given none" in packages/client/test/tabs.test.ts.

**Cost.** Such a call runs the app's `token` function twice, since a new session always asks.
