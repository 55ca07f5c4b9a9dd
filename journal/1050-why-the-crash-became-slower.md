# Why a node's death came to cost five times as much

**Problem.** On one machine, the 3,300 clients of a killed node were current again after 4.6 s at `18a7216`, and after 19 to 25 s at `ee4c080f`. Nobody had noticed when.

**Method.** We read the commits between the two that touch arrivals, and ran each build once, with profiles, at two thirds of the size:
`scripts/measure.sh crash --tls --scale 0.1 --commits 1500 --clients 11111 --node-cores 2 --warmup 10 --seconds 24`. The runs had ten cores of a busy machine to themselves.

| | `18a7216` | `ee4c080f` |
|---|--:|--:|
| until the last of about 2,200 clients is current, s | 3.2 | 12.1 |
| cores that the survivor uses afterwards, of its 2 | 0.9 | 1.4 |
| so the cores left for the crowd | 1.1 | 0.6 |
| the survivor's time beyond that load, for each client, ms | 1.4 | 2.5 or more |
| collecting garbage, with write barriers, s in 24 s | 0.9 | 5.1 |
| dials that timed out | 0 | 1,320 |

The 2.5 ms is too low, since the node also held patches longer during the storm, which made its steady load cheaper.

**No one commit did it.** Recovery takes the crowd's work divided by the spare cores, and both changed by a factor of about two:

1. **Half as many spare cores.** The second engine (`9accaf35`) made the steady load half as dear again. The nearer a node is to full, the more that costs.
2. **Twice the work for a resume.** Rows moved into Go's heap, so a crowd's garbage now brings on collections of the whole node. Compiling and the queue add to that.
3. **Handshakes that waited beside idle cores.** `0e8b3ff` let only one handshake run at a time, and `f10df2d3` sent each to the back of Go's queue first. By our reading, a handshake then takes a whole round of that queue, and not 0.5 ms.
   For the first five seconds the survivor used 1.65 to 1.8 of its 2 cores, while 1,320 dials ran into their timeout of 3 s. Each such client then dialed the dead node again, and backed off further.

**Our wrong guess** was that the third cause would explain nearly all of it. It explains the timeouts, but the idle cores are only about a tenth of the time.
The first two are the engine's. [1051](1051-one-controller-for-arrivals.md) deals with the third.
