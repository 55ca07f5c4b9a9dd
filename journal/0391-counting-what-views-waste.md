# Counting what views waste

**Problem.** The machine was busy, and one build's time moved by a third between minutes. So I recorded what a node was given on seven workloads (its copy, its transactions, and its clients' opens and closes),
and replayed that into the copy and a hub, on one goroutine and without sockets. The counts repeat exactly. Times are from two builds side by side. The recorder was a patch, and is not kept.
Figures are for one second, with 6,667 clients, or Tallyboard's 13,333. [390](0390-three-workloads-from-the-format.md), [282](0282-three-more-workloads.md) and [291](0291-a-social-network.md) describe the workloads.

## Lists that hang on a subquery (b909c35)

| | cause | work of ticks | their time, ms |
|---|---|---|---|
| Wardline: what is due in a ward | any change of a driver's row counted as a loss and a gain, so its children were read again, and all routes listed | 67,000 → 45,000 | 127 → 93 |
| Haulage: a search by prefix | a list with a driver could not join a crowd, so 2,400 of them heard of every posted load | 816,000 → 54,000 | 317 → 129 |

One of several merged scans also no longer reads on to its next match before its turn. That takes a test from 1,011 reads to under 50, and changed nothing on any workload.
Its first version lost rows. The replay showed 3 puts a second too few, and the random test failed at once.

## Failed attempts (e1e5e59)

An opener tries a plan's roots in turn with growing allowances, and a quick worker gives up at 4,096 reads, after which another starts again. I had taken that for a small multiple on rare queries.
Failed attempts were 58% of the reads of Haulage's costliest query, 61% of the social network's, 33% of Plaza's and 11% of Tallyboard's.

| thousands of rows read to open | Haulage | Plaza | social | Tallyboard |
|---|--:|--:|--:|--:|
| before | 684 | 852 | 321 | 123 |
| 1. the likeliest root waits while the others try, and so reads nothing twice | 670 | 852 | 308 | 122 |
| 2. a quick worker goes on to 16,384, if the user has reads left | 429 | 661 | 357 | 123 |
| 1 and 2 (595b2dc) | 401 | 661 | 318 | 122 |
| … and less for roots that keep losing | 401 | | 317 | 121 |
| **2, to 12,288, only for a root without a rival; one that reads a whole table is no rival** | 404 | 661 | 309 | 123 |

I expected most from 1. But the waste was in the hand-over between workers, and in rivals that could never win. The last line does as well without a second run in each opener.
Where two roots really compete, as in the social network, over half of the reads are still wasted. Only knowing a driver's size beforehand would mend that.

## Quaydesk: nothing large is left in the views

At ca91bdb its replay took 412 ms a second, under half of what a node takes: ticks 135, the copy 86, opening 50, patches and ends of grace 47. No single cause was over 4% of that.
For 7,500 clients a core the node must take a fifth less, so this part alone would have to fall by about half.

The largest was searching an index whose keys start with a long text, where the 8 bytes that the directory has of each fence all tie. Skipping what a branch's keys have in common (4a236ec) only moved
the ties up the tree, to where two such texts part. Searches gained 4%, which is 0.4% of the replay, for a new file format. It is taken out again.

Keeping private columns from steering a plan cost it at first 12%, and nearly doubled its updates; entry 410 says what was won back.
On an idle machine the whole node took 1.07 cores in two runs at a213702, and 1.13, 1.02 and 1.09 in turns with them at ca91bdb. So it serves 6,200 clients a core, and **the aim is missed** as before.
[The performance page](0945-runs-of-the-first-engine.md) has the runs. I had planned three of each, but a run took 200 s and not the 160 that I had allowed.

**Quaydesk's slice is harder than it says.** Its `clients.sql` means to spread any run of clients over the tenants, by a stride of 1,000,003. Among 250,000 agents that is a stride of 3, so the first 20,833 clients all work for
the giant tenant, in its teams of 250. Its hot row reaches all of them, and not a quarter. Mending that would make the workload easier, so it stays.
