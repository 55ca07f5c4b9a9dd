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
