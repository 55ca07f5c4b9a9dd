# A write shows its claims to Postgres

## The problem

Schemas that were written for Supabase or PostgREST have columns such as `created_by uuid DEFAULT auth.uid()`, and audit triggers that call the same function. It reads the token's claims from the setting `request.jwt.claims`.
Levada set nothing there. A client's insert was reported saved, with `NULL` for its author.

## Options

| option | verdict |
|---|---|
| Warn of such defaults, or reject the write. | It goes by the names of functions, and misses a trigger that calls one through another. |
| A setting of Levada's own. | Each app would have to rewrite functions that work. |
| The backend sets the claims for a mutator. | Every backend that forgot would save `NULL` again. |
| **Set `request.jwt.claims` for the transaction, and for a mutator in `levada.claim`.** | Chosen. The ticket carries the claims, so no backend changes. |

The text is the token's own JSON, so long integers stay exact. Letters beyond ASCII are escaped, or a user's name could fail every write to a database in another encoding.
A trial run that judges a rule on a default is part of the same transaction, and so sees the same claims.

## Transactions that several users share

Short writes of different users share a transaction. Setting the claims before each write is right for whatever runs at once, such as a `CHECK`. A deferred trigger would run under the last user's claims.

Sharing only among equal claims would end nearly all sharing. Looking for functions that read the setting is a guess. Neither is needed, since a table is shared only if the catalog shows that it has no trigger and no deferrable constraint.
That is tested again before the commit, under the locks of the writes. So none of the app's code is left to run after its own write.

Mutators that share a transaction are run one after another by the backend, which alone knows where each begins. So the request has each one's claims, and the backend sets them.
An earlier backend does not, and under a row-level policy an empty setting would pass for a signed-out user: the mutator would read no rows, and commit a wrong decision.
So the shared claim leaves a text there that is no JSON. Whatever reads it fails, and the writes then run singly, with their own claims. That needs no negotiation of versions.
