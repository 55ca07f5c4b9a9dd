# 2562. A burst goes first

**The problem.** A row that 10,000 of a node's clients hold needs 333 ms of a link that carries 30,000 packets a second. It took 523 ms, since ordinary patches had half of the link meanwhile.
Most of those were for clients that were about to get the burst's frame too. Sent later, they leave in the same write, and cost nothing.

| order | the burst | what it costs |
|---|--:|---|
| half of each batch, as before | 523 ms | |
| the burst before all other frames | 386 ms | Opens, first loads and writes wait for up to the whole burst. With a hot row every 5 s, that is their p99. Endless bursts starve everybody else. |
| **the burst before later changes only** | see below | Other commits wait for up to 300 ms behind a large burst. |

The first two figures are from a trial with six phases each.

**The design.** A patch that answers nothing of its client's, by its header, has a queue of its own. Its frames wait for a burst that was queued before them. Answers still pass, with half of each batch.
A change stops waiting after 300 ms. At 600 ms the node would count as late, and refuse the spare sockets by which a silent machine's clients arrive.

On a simulated link, beside 5,000 to 28,000 changes a second, the burst takes at most 370 ms, and no change over 400 (`burst_test.go`). [2563](2563-longer-delays-under-load.md) has the lab's runs.

## In the lab

Tallyboard at scale 0.2, with 13,333 clients, 1,000 commits a second, TLS, and `--link-packets 30000`. A node with three cores paces itself to 24,000 writes a second, so the floor is 416 ms.
Each figure is one run of five tries on a shared machine. Clients checked their digests, but no state was compared with SQL.

| | hot row: median; worst, ms | commit p99 | open p99 |
|---|--:|--:|--:|
| half of each batch | 693; 748 | 596 | 67 |
| the burst before later changes | 546; 579 | 470 | 64 |
| … with a delay of 100 ms and ticks of 25 | 583; 591 | 512 | 68 |
| … and a client's first burst in a second due at once | 523; 529 | 501 | 61 |

The last rule came from the third row. On a busy link every client is delayed, and that came on top of the burst's own wait. Exempting all bursts would undo the merging for apps whose shared rows change several times a second.
