# 970. No refusal of a token or a query is final

**The problem.** A sign-in service began to sign with a key that its cached list showed only 10 s later. The node fetched the list, missed the key, and said `unauthorized`. The client stopped, and its write stayed pending until a reload. Changing `auth.secret` did the same ([O110](bugs/O110-changing-the-secret.md)).
Queries had the same fault. An app that was released a minute before its migration or its `levada apply` showed an error until a reload. Only `overloaded`, `migrating`, and `bad_query` after a restore were tried again, each by its own code.

## Tokens

| option | verdict |
|---|---|
| Retry only for an unknown key id. | Not built. A changed secret has no id, and a rollout can also change the issuer, the audience or the algorithm. |
| Retry for some minutes, and then stop. | Not built. Any such time is a guess at how long an operator takes. |
| Accept several secrets. | Built, as `auth.other_secrets`, since it spares a planned change any outage. It does nothing for late keys. |
| Give `unauthorized` the action `retry`. | Chosen. Clients of the last release obey the action too, though they keep their token until it is due. |

A refused client waits a second and its usual back-off, asks the app for a token, and dials the next node. With a token that is wrong for good, that is by calculation one dial and one call of the token function every 3.5 s, as during an outage. Server rendering and `levada watch` still give up at once, since somebody is waiting for them.

Reading the code showed a second fault. A token's wait for a fetch and the fetch's own timeout were one constant of 2 s, so a service that took 3 s never delivered a key. The fetch now has 30 s, and outlives the tokens that wait for it. In the test of a service that is down at the start, 200 waiting clients cost it one request.

## Queries

The first plan was one rule on the node: keep every refused query dormant, as for `migrating`, and wake it on the right event. That would answer at once. It was not built, for three reasons:

- A node cannot keep a query that it refused because the client has too many, or because memory is full.
- A result over its budget has no view, so nothing tells the node when it shrinks. The node would have to poll too.
- Clients of the last release never close a refused query, so their dormant ones would pile up.

So the clients' rule for `overloaded` now covers every query that a node forgets, and the rule for restores is gone. The protocol is unchanged, and a retry is charged to its user like any opening.

**The cost.** A cure shows up to 10 s late. For `over_budget` it is 30 s, because each retry reads rows up to the budget. Each waiting query delays the next by 0.1 s, so that retries cannot use up the 50 messages a second that a user's writes need too. In simulation, 200 queries that were always refused made under 600 retries in a minute. The load of a whole crowd that retries was not measured.
