# A person says how long a former query is kept

**The problem.** A client sends a whole query, and a node serves it only if it is an instance of a declaration. A tester added one relation to a declared query, and ran `levada apply`.
The technician's older app lost its jobs, and the rows that it had preloaded for offline work. `apply` had not warned, and `levada status` said that all was well. The manual said to keep old declarations, but nothing checked.

## Which declarations are in use?

| source | why it cannot say "unused" |
|---|---|
| open sockets | A phone that is offline has none. |
| counters in the nodes | They are lost at each restart. |
| the groups' records | They are a cache: they expire, they may be lost, and they have hashes of views and not texts. |
| a new table of last uses in Postgres | It would be durable, but a phone that has been silent for five weeks may be back in the sixth. An installed app may also never yet have opened one of its screens. |

Each of these can prove use, and none can prove its absence. So **every declaration that has been in force counts as in use**, and only a person can say otherwise.
The cost is one flag in a deploy script. A check of observed use would spare that flag on just the days when it is wrong.

## What counts as a withdrawal?

A former declaration is withdrawn unless one declaration of the new file has all of its instances. The matcher that checks clients' queries does that too, with the former declaration as the client's side.
So a new name, a higher limit, a further order or a further optional filter asks nothing. The test errs only towards asking, as when two new declarations cover an old one together.
Both sides go through Postgres's `jsonb` first, or `1e2` in an unchanged file would differ from the stored `100` at every apply.

## Where kept declarations live

They are a field of the ledger's note, and so reach every node at the apply's commit, as the rules do. They are only declarations: a query is joined with the rules of the present schema as ever.
We rejected a list in `levada.json`. Each environment has its own older apps, and a file cannot know what was in force before it.

The date is Postgres's. When it has come, the tailer asks for another note, which leaves the declaration out. So open queries are refused at one commit, on all nodes, and no node's clock matters.
While no tailer runs, nothing expires.

Use is counted in each node's memory, only for `status`. If use extended a declaration's life, anybody with a token could keep a costly or probing query alive for ever.

## Who cannot be asked

A lone node applies its file when it starts, and `levada resume` applies one after a restore. To refuse there would leave tightened rules out of force, or prolong an outage. To withdraw would be the original fault.
Both keep former declarations for 90 days, and say so. `levada dev`, and a node with `--any-query`, keep nothing.

## What a withdrawn app shows

Its query is refused, its rows leave, and `status.outdated` is set until a node answers that query again. We considered leaving the rows on the device.
No view would follow them, so a row whose access was revoked would stay for good, against invariant 2.
