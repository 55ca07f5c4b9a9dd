# H7. `refreshToken` asked another tab for the token

**How it showed.** Each tab kept its token in its own memory. The user switched organisation in a tab that did not lead, and the app called `client.refreshToken()`. The tab went on showing the old organisation's rows as `complete`, and its writes were `forbidden`.

**Found by.** A tester of the clients.

**Cause.** Only the leading tab has a session, so the call was passed on to that tab, which asked its own `token` function.

**Fix.** The tab that calls `refreshToken` takes the lead, as it would from a leader that hangs. Its session asks its own function, now and at each later refresh. A tab's earlier request for the lead is void once it makes another, so two calls in a row do no harm.

**Test.** "follow the claims of the one that last asked for a token" in packages/client/test/tabs.test.ts.

**Cost.** The call opens a new socket, which resumes, if its tab did not lead. The tabs still share one database and so one set of claims. When this tab closes, they follow the next leader's token, as [the client's page](../../spec/client.md#tabs) now says.

**What lost.** To send the token to the leader. The leader's next timed refresh would switch back, unless it went on asking a tab that may be frozen.
