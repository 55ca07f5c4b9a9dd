# C5. A tab that could not connect kept the lead

**Found by.** The review of b9051ec.

**How it showed.** An old tab had stopped with `wrong_user`, or had only an expired token. No new tab of that user synced.

**Cause.** Only the leader's token is used, and a leader was replaced only if it did not answer.

**Fix.** A tab in view does not count it as an answer that the leader is stopped, or has no good token, and takes over as from one that hangs. A tab
that was itself stuck as the leader does not try again until the group has been online.

**Test.** "a leader that cannot connect" in packages/client/test/chromium.test.ts.

**Cost.** The new tab waits for about 8 s.

**What lost, and what remains.** A query that the leader holds as refused is still refused to a new tab without asking a node.
