# 1150. A session can be ended

## The problem

A token holds until it expires. A user whom the read rules had shut out stayed online, and saved a comment through a mutator, which no rule guards.

## The design

One table's rules say `session: {while: …}` or `{unless: …}`. That is a subquery with no join, so a node runs it as a gate, and Postgres as it does a write rule.

| question | chosen | others, and why not |
|---|---|---|
| Where is the gate? | The group has it, in a slot, so no patch is made at a tick at which it fails. | In every read rule: a client with no query would stay, and each query would pay. |
| What does a client hear? | `unauthorized`, with its own message. Released clients already report that, keep their writes and try again. | A new code: they would stop for good, or not report it. |
| A user has just signed up, and the node is behind. | Before it refuses an arrival or a new token, the node asks Postgres. If the session is there, the client gets `behind`, which no app takes for a sign-out. | Waiting a fixed time would be a guess. |
| What becomes of a write without a session? | Its id is not used, and it stays pending on the device. | A rejection could not be delivered, and would treat a write that had been sent otherwise than one made a moment later. |
| A write ends its own session. | The group stays for 200 ms without queries, so a last patch takes its rows away and settles the write. If that patch is late, the write is settled when the session is back. | Closing at once leaves "sign out everywhere" without an outcome. |
| How is a mutator guarded? | `levada.claim` runs the rule, so backends in any language need no change. Postgres stores the rule's SQL, and the ticket has its hash and arguments. | SQL in the ticket would let the backend's role run anything as Levada's. A test on the node is outside the transaction. |

A mutator's snapshot hides whatever commits after it, so a second test at its commit would see nothing. The claim locks the rows that name the user instead, as a row write does.

A rule whose table is dropped was at first lost with that table, which would have let everybody in. The schema now keeps it, and it lets nobody in.

Without a rule, a group has one nil pointer more, and no statement or ticket changes.
