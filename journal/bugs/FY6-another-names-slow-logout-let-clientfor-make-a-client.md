# FY6. Another name's slow logout let `clientFor` make a client

**Found by.** An independent tester of the client and its bindings. It is the rest of TG3.

**How it showed.** A logout took over 2 s. The page's `clientFor` of another name made a new client, which stored the user's rows again.

**Cause.** Logouts that were under way were counted for each client.

**Fix.** They are counted for each user of the page.

**Test.** "clientPerUser makes no client during another name's logout, however long that takes" in packages/client/test/logout.test.ts.

**Cost.** During a logout, no ended client with that user's id is replaced in the page, even another app's.
