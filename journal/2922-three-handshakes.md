# 2922. Three handshakes, and what we had lost

**The problem.** The target served 7,900 clients a core, where the release had served 10,900 on other VMs. A new client now shakes hands up to three times: at a random node, at its home, and for its spare. Had placement and spares cost more than they saved?

## Three builds

Four nodes with 32,000 clients, TLS and churn shared nine cores with Postgres and the load. Tallyboard was at scale 0.16, with 800 commits a second. The runs were of 30 s, one after another on a shared machine, whose speed moves by a tenth and more.
`18a7216` got the workload's own rules and no declared queries, which it cannot read.

| | `18a7216` | `cfea3f0c`, twice | `4e08d126` |
|---|--:|--:|--:|
| clients a core | 11,550 | 8,400; 8,650 | 10,100 |
| KB a client | 116 | 71; 72 | 94 |
| writes to sockets, a second | 68,700 | 73,100; 72,000 | 39,600 |
| handshakes, a second | 160 | 160 | 400 |
| seconds of all four nodes' profiles | 69 | 101; 99 | 83 |
| … writing to sockets | 30 | 30; 29 | 18 |
| … handshakes and upgrades | 3.4 | 3.5; 3.0 | 6.7 |
| … the collector | 1.2 | 4.6; 4.7 | 3.1 |
| … all else, which is mostly the engine | 35 | 64; 62 | 55 |

**Nothing was lost since the release but memory** ([2921](2921-what-a-crowd-is-lent.md)). The further handshakes cost 3.4 s, and the heartbeats that spares end had cost 5: a sixth of the release's writes.
What we lost before the release is in the engine. The first had one goroutine and no lock, kept no queue in which users take turns, and pushed each change to its clients where this one compares sets ([585](0585-what-the-new-engine-costs.md)).

## What a handshake costs

On that machine a node spent 0.7 ms on one. The hybrid key exchange is a quarter of that, and the signature a tenth. The rest is a dozen system calls, the keys' derivation, HTTP, and 40 KB of garbage.

| | would save | |
|---|--:|---|
| The first socket becomes the spare. | 4% of a node of the target | Not built. A dead node's clients would then resume where their shared views are not open, at about 1 ms more each ([2700](2700-placement.md)). Recovery is the larger miss. |
| The first socket only watches, and a client dials its second node after the alarm. | the same | Not built. It puts 36,000 handshakes back into each death. |
| A spare only for a client that has stayed a while | nothing here | The lab's clients leave at random, so as many would lack a spare as had saved one. |
| One key for all nodes' TLS tickets | a tenth of a handshake | Not built. A browser offers a ticket only to the host that gave it. |
| X25519 without ML-KEM | an eighth | No: recorded traffic would lose its protection against a later quantum computer. |

The TypeScript client already stores its home, so a device that comes back skips the first handshake.

## What was waste

**The target made 1,254 spares a second for 1,001 arrivals.** A new client is not told to fall back on a node that is slow, and nodes on a full link count as slow now and then. Within a minute the client was moved back to the better node, and dialed again.
It now moves only to a node that has under half of its share of fallbacks, as after a restart. In a simulation with a quarter of the nodes slow in turn, that took the further dials from 0.50 to 0.19 for each arrival.
The share of projects that a survivor must open after a death rose from 3.9 to 4.5%. We infer that this was the target's cause; its report does not say why a spare was dialed.

**Go turns TCP's keep-alives on,** after 15 s. A spare is silent for 24, so each had a probe and its answer between any two heartbeats: by calculation 17,000 packets a second on the target. They are off, since heartbeats already find a dead client.
