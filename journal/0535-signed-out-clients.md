# 535. Signed-out clients

**The problem.** Every client needed a token, so a public page could not be live. An app could have its backend sign a token for each visitor. But `"read": true` would then mean "the whole internet", and each token
would be a new user, with its own share of the node and its own rows in Postgres.

The commit is 61a196b. Only the chosen option of each pair was built.

| question | chosen | the alternative, and why not |
|---|---|---|
| What may a visitor read? | Only tables marked `"public": true`, and there what the read rule grants with no claims. | One switch for the node. It would publish every table with `"read": true`, which apps write to mean "every signed-in user". A second rule for visitors would be safe, but a test of a missing claim [already grants nothing](0500-a-claim-that-cannot-be-used.md), so one rule serves both. |
| How does a client say so? | It gives the word `signed-out` as its token. | An empty token. An app that failed to get a token would then quietly show its user the visitors' rows. |
| Who is charged? | The network address, or the /56 of an IPv6 one, as one user. All visitors together have half of the sockets. | The client id, of which a visitor can have any number. Or one account for all visitors, which one of them could use up. |
| May it write? | Never, and an attempt closes the socket. | Write rules for visitors. Even a rejection is a row in the ledger, which strangers could then fill. |
| How does it resume? | By the contents of its replica. It has no record. | A record, which would let strangers make a node write to Postgres. |

**The price.** Visitors behind one address, such as an office's, share one user's limits. Behind a proxy that is everybody, until `limits.proxies` says how far to trust `X-Forwarded-For`; `levada doctor` asks for it.
Someone with many addresses has many shares of the processor.

**A mistake that review caught.** Hand-overs were built at the same time, and their `prepare` message charged the token's user, which for a visitor is the empty name. All visitors would have shared one account there.
