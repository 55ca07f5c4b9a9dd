# 3580. Collecting less often

**The problem.** On a full machine, a second in which some node collects garbage has twice the p99 of the others. A node of the target collected every 12 s, and there are 25, so most hot rows met a collection.
Garbage had 27 KB of room for each client, because the bound on a client's memory was 100 KB. That bound is now the manual's 200.

## The options

| | |
|---|---|
| A fixed 100 KB more for each client | An app whose clients take 108 KB would pass 200. And the memory would come out of the page cache, which has the copies. |
| `GOGC=300` | The room would follow the heap, and not what the operator has allowed. It could not shrink when memory is short. |
| **Fill an allowance** | Chosen. |

The heap, its garbage and the slabs may together take 140 KB for each client. The other 60 are for a crowd, free room in the heap, and the copy's changes. So an app with large clients is lent no more than before.

- **The loan takes no page of a copy.** The kernel counts mapped files as available memory. So the larger loan is at most an eighth of what is available and not mapped by any process of the machine, or of the cgroup. The earlier, smaller loan stays as the least.
- **It is reviewed every 2 s.** Nodes that share a machine all see the same spare memory, and half a minute between collections would let each go on counting on it.
- **A crowd's loan is not added to it.** The larger of the two holds, which keeps a death's peak under 200 KB.
- **Giving memory back counts the loan.** A collection that returns free pages returns the garbage's too, and stops the process for a second for each gigabyte.

## What it gains

Three nodes with 12,000 clients, TLS, spares and churn shared six cores with Postgres and the load. Tallyboard was at scale 0.05. One run of 50 s each.

| | before | after |
|---|--:|--:|
| marking, as a share of the nodes' profiles | 4.3% | 1.8% |
| KB a client | 92 | 155 |

A node of 4,000 clients now collects every 31 s, after 340 MB of garbage in place of 105. The heap takes half a minute to grow, and meanwhile putting its fresh pages into huge ones took 1.3%.

## At most 64 KB

Quaydesk's 6,667 clients then took 185 KB each. Its clients are small, so it was lent much, and a node also has peaks outside the heap and the slabs. We first blamed the loan to large commits, but halving that left 182.
So the loan is now at most 64 KB for each client, which is 52 more than before for any app. The target's clients have more rows, and are lent about 36 KB either way.

## The larger heap's own cost

We took that 1.3% for a cost of growing. But a node of 8,000 clients still spent 0.9% on it after two minutes. It asked for every huge page again each 5 s, and the kernel interrupts every core even for one that is huge already.
It now remembers those, and asks again only for a page that has had a gap, or once in two minutes. A pass over 900 MB takes 4 to 9 ms of processor time, where it took 36 to 92.
