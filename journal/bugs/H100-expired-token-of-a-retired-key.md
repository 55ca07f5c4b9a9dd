# H100: an expired token of a retired key stopped its client

A device was away while the sign-in service changed its keys. It came back with its old token, was told `unauthorized`, and stopped for good, although its token function gave a valid token a moment later. Both clients did that.

**Found by.** A tester of the clients.

**Cause.** A client dials with the token that it has, since only the node can judge its age. The node looked for the key first, and the issuer had rightly retired that.

**Fix.** With `jwks_url`, a well-formed token that no known key has signed, and whose `exp` has passed, is `token_expired`. The client then asks for a fresh one.
Such a token is refused either way, so the unchecked `exp` gains a stranger nothing. Clients that are already released need no change.

**Test.** `TestAnExpiredTokenOfARetiredKeyIsOnlyExpired`.

**What is left.** With `auth.secret` there is no orderly change of keys: every token of the old secret is `unauthorized`, whatever its age.
