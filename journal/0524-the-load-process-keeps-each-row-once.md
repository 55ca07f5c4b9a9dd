# The load process keeps each row once

**Problem.** Longview's 10,000 clients hold 4,750 rows each, and the process that simulated them took 11 GB and 2.5 cores. That is more than the node that it measures.

A thin client kept a Go map from each row's id to four hashes, and the keys beside it: about 65 bytes a row. The collector lets garbage grow to twice the live heap, to keep its cycles out of the waits, which tripled that. But half of the clients hold
the same 1,000 posts.

## Options

| option | |
|---|---|
| Collect more often. | Not built. Each cycle delays frames, and so adds to the waits that we measure. |
| Point from each client's map to shared rows. | Not built. A slot still takes 16 bytes, and the collector would follow 47 million pointers. |
| **Keep each distinct row once, and give each client an open-addressing table of 4-byte references.** | Chosen (de9a256). |

A row is known by a 64-bit hash of its bytes, its table and its schema. Its other hashes are worked out once, by the first client that gets it, and it is freed with its last holder. No check is weaker: each client still has its own set of
rows and its own digest, and a wrong row has other bytes and so is another row.

## Numbers

These are single runs on a busy shared machine, and give the load process alone.

| | before | after |
|---|--:|--:|
| Longview, 2,000 clients, TLS | [3.3 GB, 0.58 cores](runs/lab-rows-longview-before.json) | [1.3 GB, 0.45 cores](runs/lab-rows-longview-after.json) |
| Tallyboard, 5,000 clients; the two ran side by side | [1.17 GB, 0.71 cores](runs/lab-rows-tallyboard-before.json) | [0.75 GB, 0.72 cores](runs/lab-rows-tallyboard-after.json) |
| Longview, 10,000 clients; the server differed too, and the first report was not kept | 11 GB, 2.5 cores | [3.9 GB, 1.46 cores](runs/lab-rows-longview-10000.json), with TLS |

Of the 1.3 GB that is live in that last run, 0.3 is the clients' tables, and most of the rest is buffers, of TLS and of the recorded histories.

We had expected to save processor time too, since a distinct row is now hashed once for the process, and not by each client. On Tallyboard that saved nothing: the lookup in the shared table misses the cache, and costs as much as the hashing did.

## The full clients

The Go client answered its list of 1,000 posts, with five relations, afresh at each change, in about 8 ms. It now keeps each related list that no changed row can have reached (f1f3abf). It still filters and sorts the list itself at each change, and
fifty such clients still take about 0.15 cores.
