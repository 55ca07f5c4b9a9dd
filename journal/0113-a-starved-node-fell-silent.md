# A starved node fell silent, and stayed down

**Problem.** The small install, with 50 of its 5,000 clients hostile, lost every client within seconds and had none for
half a minute or more. The machine was shared, with a load of 50 to 100 on 32 cores, so the node got between 0.5 and 2 of
its 2 cores. That made it worse, and is also what overload looks like.

**Wrong guesses,** each a real fault, and none enough:

| after | clients dropped, of 5,000 | |
|---|---|---|
| nothing | 8,344 | none connected for about a minute |
| beats keep to the clock; hellos of clients that have gone are not decoded; heavy users share one budget | 4,725 | none for 30 s |
| large messages and queries one at a time; a rest after each costly opening | 4,780 | none for 65 s |
| the two changes below (all are 5100924) | 0 | |

**Cause.** The counters had it all along: 4,730 sockets were waiting for a sender. A sender yielded after every 32
sockets, so that ticks need not wait for it. On an idle node that costs nothing. Behind a queue of busy goroutines it
takes far longer than the batch, so beats did not get out, every client took the node for dead, and their hellos kept
it busy: 55,632 tries timed out. A sender now goes on for as long as its last yield took. With that, a user may have
only four sockets in the line to load, and one that is compiling large queries gives up its turn.

It got in because the yield was tuned for a burst on a node with nothing else to do, and because beats had been moved
off the engine so that an overloaded node would still be heard: we believed that question closed.
