# 2602. Short rows, early writes, and silence amid a long frame

[Rows that travel ahead of their patch](2300-a-slow-link-always-makes-progress.md) left four things undone.

## A cut cost too much if rows were short

After a cut, the hello described each waiting row in 5.7 bytes. For rows of 10 bytes that was over half of what it saved, and the load took 1.6 times the link's time.

| option | verdict |
|---|---|
| The brief content, of 2.4 bytes a row | By arithmetic it still takes 1.3 times the link's time. |
| Send bundles of rows as single items, as long rows go in slices | A patch could then take only whole bundles. A small query that shares a tenth of a load's rows would spoil most of them. |
| **Keep the list by rows, and only describe it by bundles** | Chosen. The node names the bundles that it finds, and their rows join the list as if it had sent them. |

A bundle ends at a row that its own hash chooses, after about 16 rows or 512 bytes. That needs the same order of rows on every node, which 2300 took for an obstacle. It costs one sort of each load by its bytes.
If 1% of short rows change during a socket's life, about 15% of the bundles are sent again, by arithmetic.

The TypeScript client loaded 48,000 rows over links that the kernel shaped both ways, with the socket cut every 30 s. Each figure is one run.

| kbit/s | bytes a row | the link's time | not cut | cut, before | cut, now | bytes up, before | now |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 128 | 12 | 37.5 s | 39.6 s | 53.6 s | 42.0 s | 213 KB | 16 KB |
| 100 | 12 | 48.0 s | 50.6 s | 86.4 s | 52.3 s | 414 KB | 13 KB |
| 300 | 42 | 54.5 s | 57.2 s | 69.2 s | 57.9 s | 415 KB | 18 KB |

## A large load was slower on a fast link

The profile showed that the network was not the cause: the last frame came after 240 ms of 650. A load had become an ordinary patch, for which the client copies each row twice and lists each key that moves. A first patch does neither.

- A patch of over 256 KiB and eight times the replica is now stored and shown as all the rows anew.
- The list keeps each frame's rows together, and cuts them apart only if a patch takes some.
- Sorted rows spare the view most of its sort, if it is ordered by the key.
- The digest's CRC takes four bytes at a time.

For 12 MB over loopback in Node, three alternating runs of nine loads had these medians: 445 to 474 ms at `cfea3f0c`, 545 to 596 ms before, and 419 to 439 ms now. The four changes were not timed apart.

## Writes waited for a large resume

A client sent no write before its first patch, since only that patch's ledger tells whether a copy of its storage has used the next ids. The node now sends that ledger ahead of a long first patch. If it has only the client's own writes, the later ones go at once.

| option | why not |
|---|---|
| Send them after the welcome | The node has yet to compare the ledger with the hello, and a copy's writes would turn certain outcomes into unknown ones. |
| Settle them early too | An outcome comes with its effects, at the one version that all queries show. So it still waits for the change, unless complete queries lose their rows meanwhile. |

A node ends a socket when the ledger has no room for more unacknowledged outcomes. Early writes could cause that on every socket, before any rows had come. So after an error, a client waits for a first patch again.

## Silence

Promise 34 had been reworded, so that a client bore 4.8 beats amid a long frame, and dialed no spare. The reason was that TLS passes on nothing until a record of 16 KiB is whole.
The node's records now have at most 4 KiB, and a cut costs one frame of rows, so the exception is gone. Behind a proxy that ends TLS, a link of under 66 kbit/s may now dial spares that lose their race.
