# H106: a write just after New stopped a signed-out Go client

A signed-out Go client that wrote before its token function had run was not told `forbidden`. It sent the write, and was stopped as `unauthorized`, so it could not read either. With storage, so was every later start.

**Found by.** A tester of the clients.

**Cause.** Only `Write` asked whether the client was signed out, and that is unknown until the token function has answered.

**Fix.** When the token is `signed-out`, pending writes that have never had a user and were never sent are rejected as `forbidden`. A user's stored writes are kept, as before.

**Test.** `TestAWriteFromBeforeTheFirstTokenOfASignedOutClientIsForbidden`.

**What is left.** A state in which an earlier build has already marked such a write as sent still stops the client. Remove it; it holds only public rows.
