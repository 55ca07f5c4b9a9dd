# One controller for arrivals

**Problem.** An arriving client met five gates, each added for one failure, and none knew of the others:

| gate | what it went by |
|---|---|
| One TLS handshake at a time on three cores | nothing |
| A lock around decoding hellos | nothing |
| 256 places at the front of the line, in which records were read | nothing |
| 32 turns to load | the engine's finishing them |
| Giving way, for up to 0.5 s in each turn | a backlog of frames, or 300 ms behind; only in a crowd, and not from 2 s behind |

So handshakes [timed out beside idle cores](1050-why-the-crash-became-slower.md), and in an overload they went on at full speed for clients that would never be loaded.

## The design

`admit.Controller` gives a turn for each of the three times that an arrival needs a core: handshake, hello and load. No turn is held while the node waits for a client or for the record's database.

- **One measure.** It takes the longest of three waits: of a runnable goroutine for a core, of the engine's most urgent task, and of the next frame for its sender.
  Whatever takes the cores shows in those, be it sockets, writes, handshakes or the collector. From 30 to 130 ms, the turns to load fall from 32 to 4, and then handshakes get a twentieth of the cores.
  The rule has no memory, so it cannot wind up.
- **Finish first.** While a turn's worth of clients waits to load, further handshakes only trickle. That alone would let dials time out in any storm of over 3 s. So handshakes that have waited for 1 s go ahead, since a client that has been welcomed is patient.
- **Handshakes run four in a row.** A turn that ends wakes the next handshake on the same core, and only every fourth goes to the back of Go's queue. They still have at most half of the cores.
- **Waiting is cheaper than refusing.** A waiting client costs a heartbeat every 3 s, about 5 µs a second. One that is told to return in 5 s costs a handshake and a hello each time, about 120 µs a second.
  So a client is refused at once only if the line is full or has stood for 22 s, or the node is 2 s behind.

**What stays outside.** The limit on open files is a hard bound, and no pace. The pace of `accept` on a real link leaves a crowd's packets unanswered in the kernel, which nothing later can do, and loopback cannot test a replacement.

## Measured

The crash of [1050](1050-why-the-crash-became-slower.md), in single runs on ten cores of a very busy machine. Both builds have prepared plans, and the second also has [the cheaper keys](1052-a-cheaper-resume.md), which are about a tenth of a resume.

| | five gates | one controller |
|---|--:|--:|
| until the last is current, s | 7.5 | 5.0 |
| dials that timed out | 407 | 0 |
| resent | 11.0% | 10.2% |
| the others' p99, ms | 318 | 596 |

The others' p99 comes from one second in which the node used only 1.3 of its 2 cores. We suspect the kernel's collapsing of huge pages, which the node then asked for every 5 s, but did not prove it.

A run of the controller alone took 18.9 s, and we cannot use it. Its median was already 400 ms before the kill, with a quarter of the cores idle, while the machine's load was 130.

## The steady load sets the time

One more run, after slabs, the pacer and the search of a group's own sets had landed, took **12.5 s**. The others' p99 was 339 ms, 12.5% was resent, and 336 dials timed out.
The two nodes' steady load was 1.87 cores, where it had been 1.28 at the same rate of deliveries. That left the survivor about 0.4 of its 2 cores. A handshake and a socket write cost 8 to 18% more than before, so the host explains only a part.

**So the bound of 3 s is not met.** The controller keeps the cores full and the others served, and what is left for the crowd decides the rest.

**Holding changes longer beside a crowd** is not in the product, since [a crash showed no gain](1055-arrivals-and-slabs-tried-from-outside.md). With a hold of 120 ms in place of 35, one node made 32% fewer patches, but used only 6% less time, and its p99 went from 83 to 202 ms.
That might give the crowd a fifth more time, and would use up most of the others' 250 ms.
