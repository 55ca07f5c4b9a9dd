# 686. One registry on all cores, against fixed shards

**The problem.** A node has to use several cores. [582](0582-route-first-and-immutable-sets.md) chose one registry of views under one lock, with any worker taking any task, and compared that only with a whole older engine.
That lock has a price ([591](0591-one-lock-and-eight-cores.md)), so we have now built the alternative in the same engine (`e1794bc`, where `SHARD_BY=tenant` selects it).

1. **One registry.** Each view exists once, and a worker takes whichever task is due first.
2. **Fixed shards.** Each core has a hub of its own with one worker, so workers never wait for each other. The shards share only the copy. Each routes every tick, at the same time as the others.
   A client is placed by the hash of its token's `tenant` claim, or of its user if it has none. Only Quaydesk has that claim.

These are single runs of 45 s, one after the other on an otherwise idle 8-core VM for each app, with TLS and the node on 3 cores. The hosts' speed changes from minute to minute. The last column shows that: it is the load generator, whose work is the same in both runs.

| | | commit to client: median, p99 ms | first load, p99 | cores | KB a client | work of hydration a second, thousands | the generator's cores |
|---|---|--:|--:|--:|--:|--:|--:|
| Quaydesk | [one registry](runs/tradeoff-quaydesk-plain.json) | 13, 354 | 450 | 1.31 | 137 | 93 | 0.78 |
| | [shards](runs/tradeoff-quaydesk-shards.json) | 85, 960 | 1,614 | 1.60 | 148 | 92 | 0.93 |
| Tallyboard | [one registry](runs/tradeoff-tallyboard-plain.json) | 12, 108 | 137 | 1.30 | 132 | 98 | 1.34 |
| | [shards](runs/tradeoff-tallyboard-shards.json) | 12, 152 | 197 | 1.45 | 178 | 175 | 1.39 |
| Longview | [one registry](runs/tradeoff-longview-plain.json) | 42, 386 | 225 | 1.55 | 94 | 203 | 1.52 |
| | [shards](runs/tradeoff-longview-shards.json) | **19, 108** | **61** | **1.08** | 114 | 284 | 0.99 |

No run had a wrong answer or a miss.

**We kept one registry,** and removed the shards in `06c967c`. No key is good for every app:

- **By user,** each shard opens the shared views again. Tallyboard does 78% more work of hydration and takes 35% more memory, and that grows with the number of cores.
- **By tenant,** nothing is opened twice, but the largest tenant has one core. A quarter of Quaydesk's clients are of one tenant, and waits were about three times as long at p99.

**Longview is the doubt.** Its run with shards was by far the better, but its host was a half faster by the generator's measure, and for each of the generator's cores the shards took more than the registry did. So that run does not show
that shards win. Nor does it show that they lose: Longview's work is mostly tiny patches, which is where the lock costs most. We did not try more than 3 cores, where shards should gain most.

The shards have no lock to spin on, and yet they saved no processor time that we could measure.
