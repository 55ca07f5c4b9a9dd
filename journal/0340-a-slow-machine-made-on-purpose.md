# A slow machine, made on purpose

**Problem.** The hot row missed its second in a quarter of the tries ([213](0213-what-the-final-runs-showed.md)). But on new VMs, the same
code (`86ef3ec`) took 350 to 410 ms, and a death 11.8 s. The hosts were quiet. So any change would have looked like a cure.

We made a slow machine instead. On one of the five, a real-time process takes all eight cores at once for 45% of the time, in random stalls
of 6 ms on average. That gave a p99 of 724 ms and a hot row of 899 ms at the median, about as the busy hosts had. The VM's own speed
still changed from run to run, once by half.

**No packets to remove.** We counted again, on one machine with 40,000 clients.

| out, a second | |
|---|---|
| patches | 49,700 |
| beats, `stored` and welcomes, less those that shared a patch's write | 6,100 |
| all else: handshakes, bare acknowledgements, the log for three nodes, writes and records | 1,700 |

Of the last, 210 were round trips for writes and 6 were retransmissions. The 59,200 that came in were nearly all acknowledgements. That
agrees with [210](0210-a-pace-that-listens-for-the-queue.md): 3% is all there is to win, since beats already yield to a burst.

**What a packet costs is not fixed, though.** Those 57,600 left the VM's tunnel in 28,300 envelopes. Packets for one address share an envelope
if they come together, and at the full target a node's sockets lead to 14 addresses at random.

We changed settings every 10 s in one run, for six hot rows each. The pace is the mean for a node.

| | quiet machines: pace | hot row, ms | the slow machine: pace | hot row, ms | packets that it dropped a second |
|---|---|---|---|---|---|
| as it was | 44,000 | 346 to 408 | 24,700 | 662 to 1,040 | 0 |
| a window of 500 writes (400 on the slow), with no limit of time | 51,000 | 338 to 648 | 32,800 | 583 to 1,047 | 73 |
| a hold of 500 ms (600) during a burst | 45,000 | 321 to 423 | 25,900 | 664 to 863 | 0 |
| each 256 sockets in order of their addresses | 50,000 | 273 to 424 | 33,300 | 552 to 754 | 0 |
| CUBIC for the sockets, instead of BBR | 44,000 | 299 to 446 | | | |
| senders that sleep 4 ms between batches | 44,000 | 346 to 442 | | | |

We had expected most from the window, which by calculation could not overflow the queue. It did, and the retransmissions ate the gain. The long hold
nearly doubled the p99 of other commits in a burst's second on quiet machines, from 156 to 298 ms.

**Choice** (`8752f2f`). A long lane is put in order of addresses, 1,024 sockets at a time. That should also help behind proxies and load
balancers, which we have not tried. **Clients that each have their own address gain nothing,** so a part of our figures is owed to having only 14 machines of clients.
On the quiet machines at `09d3abe`, the p99 was 251 ms with it, and 273 in a shorter run without.
