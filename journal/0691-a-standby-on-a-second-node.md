# 691. Opening a dead node's views afresh, against keeping them warm on a second node

**The problem.** After a death, the survivors must open the views of thousands of clients at once. They could have done that beforehand.

## What we built

| option | verdict |
|---|---|
| Open the views when the clients come, and waste nothing meanwhile ([690](0690-why-a-storm-fed-itself.md)) | **Kept.** |
| Each client keeps a standby socket to a second node, which keeps its views current | Built in `f1a9119`, and removed in `8502035`. |
| Each node sends its clients' queries to another node | Not built. It saves the second socket, but not the second set of views, and the clients must be told where to go. |

The standby is a [hand-over](0551-connect-first-and-disconnect-second.md) that is not finished. The client dials a spare, sends `prepare`, and repeats each `open` and `close` there. When its node falls silent, it sends its hello on that socket.
That needs no connection, no handshake and no view. It took 60 lines, for the lab's clients only.

## Figures

One run each, of the same build: Tallyboard at scale 0.1, with 15,000 clients over TLS on three nodes of two cores. A fifth of them were on the node that froze.

| | [afresh](runs/death-without-standby.json) | [with a standby](runs/death-with-standby.json) |
|---|--:|--:|
| the nodes' cores, median of the five seconds before the death | 1.1 | 2.2 |
| memory for each client, KB | 166 | 268 |
| first load, p99, ms | 37 | 91 |
| commits made in the second of the death, p99, s | 3.8 | **2.6** |
| the longest wait, s | 4.5 | 6.2 |
| the other clients meanwhile, p99, ms | 298 | 773 |

**The standby does what it promises for most clients.** They were current 0.6 s after they had noticed. But it takes twice the cores and 60% more memory at all times, and we already miss the bounds on both.
Our version also made patches for the standby and threw them away. By the profile in 690, that is about a tenth of a node's work.

**A wrong guess.** We expected the survivors to have an easy time. They did not, because every client that has moved needs a new standby, and opens all its views on a third node at once. That could be spread out.
We did not trace the longest wait.

Two more things count against it. A node may hold 20,000 files on our machines, so the target's 13,333 clients would not fit. And a client whose own network stalls for 2 s can no longer tell: its spare is connected already,
so it would always leave a healthy node.

The cores that a standby takes all day are better kept idle. Then they load the crowd when it comes.
