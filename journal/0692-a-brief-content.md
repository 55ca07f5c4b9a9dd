# 692. A brief content, verified before the patch

**The problem.** After a lost slot, a failover or a fresh copy, at most 15% of a first load may be resent. [Resuming by content](0510-resuming-by-content.md) met that only if the client's upload was not counted.
Tallyboard's rows are 38 bytes each, and a row's hash took 6 in a hello. Each refused hello was also sent again whole.

## Fewer bits for each row

| option | verdict |
|---|---|
| One hash for each range of rows | Not built. When a twentieth of the rows differ, and they are scattered, ranges of two rows cost as much in resent rows as they save in hashes. |
| A sketch of the difference, such as an invertible Bloom table | Not built. Its size follows the difference, which the client does not know. With room for a fifth of the rows it is no shorter than what we chose. |
| Short hashes, and let the digest catch a mistake | We began with this. But one client in a hundred would be sent a wrong patch, and [promise 8](../spec/promises.md) says that none is. |
| **Short hashes, and a question before the patch** | **Chosen** (`704f3ac`). |

A brief content has 14 bits a row where the full one has 34. The node matches rows by it, makes the patch, and holds that back. It sends the client the places of the rows to keep, and a 64-bit sum of their fingerprints.
If the client's own rows give the same sum, it gets the patch. Otherwise it connects again with its content in full. So a brief resume is checked with more bits than a full one.

In a test with a twentieth of the rows changed, about one resume in a hundred was mistaken. In the runs below it was up to three in a thousand.

The question costs a round trip. So a client is brief only in an outage: after `new_epoch`, after a try has failed, or when the node asks for its content. An ordinary resume still takes three round trips, and a hand-over cannot fail by it.

## Uploading once

- While no node has a copy, a node now keeps a returning client waiting, where it refused it about four times. Our first version knew that only 0.75 s after its start, which is just when clients try most often. It still had 55% uploaded. `d8aa3c5` waits from the start.
- The protocol had an error `new_epoch`, but no node ever sent it. A client thus offered its keys first, and its content after that.

**A wrong guess.** We had a client offer its content after any failed try. But a device that was merely offline fails many, and its record is still good. An end-to-end test caught that, and the client again offers whichever is shorter.

## Figures

The runs of 510 again, with the same flags and seed, at `a90fcf1`: 1,000 clients on three nodes, without TLS, on a very busy machine. Each cell is a share of what the same clients received for their first loads. None had a violation.

| fault | workload | resent | uploaded | both | both, before |
|---|---|--:|--:|--:|--:|
| a lost slot | [Tallyboard](runs/brief-lose-slot-tallyboard.json) | 3.8% | 10.5% | 14.3% | 22.4% |
| | [Quaydesk](runs/brief-lose-slot-quaydesk.json) | 7.0% | 4.1% | 11.1% | 13.8% |
| a failover | [Tallyboard](runs/brief-failover-postgres-tallyboard.json) | 3.6% | 10.5% | 14.1% | 31.4% |
| | [Quaydesk](runs/brief-failover-postgres-quaydesk.json) | 6.2% | 4.9% | 11.1% | 14.5% |
| every node wiped | [Tallyboard](runs/brief-wipe-all-nodes-tallyboard.json) | 4.7% | 19.6% | **24.3%** | 90.3% |
| | [Quaydesk](runs/brief-wipe-all-nodes-quaydesk.json) | 6.0% | 9.4% | **15.4%** | 51.2% |

The uploads include the hello's queries, which are 4.1% on Tallyboard and 2.4% on Quaydesk. The outages were also shorter than in 510, so not all of the gain is this change's.

**A fresh copy still misses the bound.** In that fault half of Tallyboard's clients sent a hello to a node that was about to be killed. And since the epoch goes on, most offered their keys before they were asked for their content.

**With TLS, Tallyboard would miss it after every one of these faults.** A handshake adds 4 to 5% of its small first load in each direction. We did not repeat the runs with TLS, nor the restore, which takes the same path as a fresh copy.
