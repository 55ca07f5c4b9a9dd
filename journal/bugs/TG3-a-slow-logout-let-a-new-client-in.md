# TG3. A slow logout let `clientFor` make a new client

**Found by.** An independent tester of the fixes to devices. The fix of TE5 had made it worse.

**How it showed.** A logout took over 2 s, and a render got a new client, which stored the user's rows again.

**Cause.** The 2 s that are meant for another tab's logout also ran for the client's own.

**Fix.** A client is not replaced while its own logout runs.

**Test.** "clientPerUser makes no client during its own client's logout, however long that takes" in packages/client/test/logout.test.ts.

**Cost.** The same user cannot sign in again on that page until the logout has ended.
