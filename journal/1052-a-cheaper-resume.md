# A cheaper resume, a gentler back-off, and a smaller session

All times are from a busy, shared machine.

## The client's keys

**Problem.** A resume by record built three structures of the same keys: a hash set to amend the record, a sorted copy for the lookups, and a third to verify. That took about 390 µs and 55 KB of garbage in the lab.
The lab's thin clients never ask to verify, and the real clients always do, so they cost more than the lab showed.

`resume.Keys` is now one flat hash table, with a state for each key. It amends, answers lookups, lists the deletes and makes the bitmap to verify. A client can choose keys that collide in the protocol's hash, so the table has a secret one.

| `BenchmarkResume`: 700 keys, with verifying | µs | KB allocated |
|---|--:|--:|
| before | 801 | 229 |
| one table | 289 | 57 |
| … and items read by index, with a rarer collector | 136 | 57 |

The last row changes two things, so it does not show what the reading gained. Reading items through a pointer to a slice had cost a write barrier for each number.

**The record is fetched before the client's turn,** and decoded in it. A record over 32 KB is not kept meanwhile.

## The back-off

**Problem.** Until its health check fails, a load balancer sends dials to a dead node, and each refusal doubled the client's back-off. Among 3,300 clients, some are refused a dozen times in a row.

A refused dial has cost no node anything, so it now counts as a quarter of a failure, in both clients. In a simulation where half of all dials fail for 6 s:

| | p99, s | the last client, s |
|---|--:|--:|
| each refusal doubles | 6.4 | 9.3 |
| every fourth does | 1.1 | 2.6 |

A client with no node at all makes about twelve more dials in its first ten seconds. We did not shorten the first back-off of 100 ms: by then enough of a crowd has come to fill the cores.

## A session's memory

`BenchmarkCrowd -tls` went from 6,660 to 6,130 live bytes a socket, of which about 700 are the benchmark's own. The lab's 8.5 KB came from sampled profiles, which also had arrivals that were under way.

| what went | bytes |
|---|--:|
| The map that a context keeps for its children, from one timeout in the line | 260 |
| TLS's secrets for exporting keys and for further tickets | 150 |
| A user's semaphore and channels, now two words, and one channel that is made when first needed | 120 |

What is left is mostly `crypto/tls`: 1,760 bytes for its two AES-GCM states, and 900 for its connection. A record layer of our own could keep just the keys, and save 1.8 KB. That is under 3% of a client, and not worth owning cryptographic code.
