# 1100. What a crowd waits for

**The problem.** The 3,300 clients of a killed node took 11 to 50 s to be current again ([1091](1091-the-crash-after-the-flat-engine.md)).

All runs here are the crash at full size, `scripts/measure.sh crash --tls --scale 0.2 --commits 3000`, with shorter steady parts unless we say otherwise. Each node had three cores to itself on a **busy, shared machine**.
Postgres and the load had six more and a share of two, which they filled. The same steady load took 1.5 to 2.1 cores from run to run, so differences of a third mean nothing.

## The timeline

We read the survivor's counters every 100 ms, and took a profile. That run took 17 s, and ended only as the load did.

- **The steady load went on at full price.** It took 1.9 of the 3 cores, of which 1.1 were for 40,000 patches a second.
- **Collections stopped the line.** One came every 3.4 s, and for 0.8 s it took all that was spare. Between them the node loaded about 400 clients a second.
- **Dials timed out because we finished first.** Handshakes gave way to loading for a second, and then ran one at a time. So they took 4 s, and a client gives a dial 3. About 1,500 were skipped, as their clients had gone.
- **No welcomed client gave up,** and the store of records was no limit: no client was asked for its content.
- **Nobody arrives for 0.6 s.** The kernel has to take the dead process apart, and the lab's clients then need their own cores for 3,300 hellos and keys.
- **About 0.25 of a core idles** beside waiting tasks. We suspected too few turns to load, and the kernel's timer slack, but changing both left it as it was. In a trace, Go had no idle processor while a goroutine could run. So its threads were waiting for the kernel or the host.

## The design

1. **The node knows of a crowd from its first connections.** That is over 64 new ones without a token, over 64 in line, or a listener that has to wait for the link.
2. **The pacer then spends the others' budget:** a hold of 140 ms, twice that on a full link, and ticks 20 ms apart. A node that makes few patches still holds nothing.
3. **Handshakes come first,** on at most half of the cores. A welcomed client is patient, and one that is loaded late adds to the steady load for a shorter time. This replaces "finish first" of [1051](1051-one-controller-for-arrivals.md).
4. **Collections wait** until the heap has doubled, where they otherwise start at half of that.

| one run each | seconds | the others' p99, ms | the lab's own lag, p99 | resent | dials timed out |
|---|--:|--:|--:|--:|--:|
| before | 17.3 | 622 | 189 | 14.8% | 493 |
| **a hold of 140 ms, ticks of 20** | 5.6 | 773 | 558 | 10.4% | 0 |
| the usual hold, ticks of 130 ms | 6.8 | 501 | 215 | 10.4% | 0 |
| a hold of 100 ms, ticks of 50, and no collection (`GOGC=600`) | 8.1 | 279 | 220 | 10.9% | 0 |

The last three had 96 turns to load and two for handshakes, and fetched the rows of a resume ahead. Their answers were not compared with SQL.

**Long ticks lost.** We expected them to merge repairs, but those stayed at 7,000 a second. They left 30,000 patches a second where the hold left 25,000, and they delay every write's answer too.

**No collection at all gained no time,** and took a gigabyte more. It did shorten the others' tail.

## On a real link

The listener counted 16 frames for an arrival, with its patch and its record's receipt. But the senders already count those. On a link that is 70% full, 3,300 arrivals would take 7 s for that reason alone.
It now counts the 8 packets that go around the senders. That is arithmetic: loopback cannot test it.

## The bounds are still missed

The code that we kept has 32 turns to load, since 96 had not filled the idle time. It gives handshakes one turn on three cores, which is the bound of half that a flood of dials must keep to.
We did not compare either choice on a quiet machine, and **the kept code has no run as good as the table's.** Both of these had a node that was late before the kill.

| | seconds | the others' p99, ms | resent | dials timed out |
|---|--:|--:|--:|--:|
| 32 turns, and two for handshakes; a steady load of 2.3 cores | 12.6 | 1,722 | 14.6% | 0 |
| as kept, the whole run, with the machine's load at 90; no wrong answer | 21.6 | 939 | 16.1% | 70 |

So the time still depends on the host. In the second run the node loaded only 300 clients a second between collections, with about 2.7 cores in use.

**The floor.** A handshake with its upgrade takes 0.7 ms, a hello 0.25, and loading about 1.4. That is 7.8 s of a core for the crowd. With 1.7 cores to spare, and 0.6 s before the first dial, this design cannot do better than about 5 s here.

**Not built:**

- **Less garbage.** A crowd allocates 300 MB in its first seconds, which is as much as is live. So it still meets three collections. The first falls among the handshakes, and makes the others' longest waits.
- **Tickets that any node takes.** The signature is an eighth of a handshake with ECDSA, and the key exchange, which is half, would stay. They would pay with RSA behind one name.
- **Smaller resumes.** The share resent follows the time of the recovery: 10.4% at 6 s, and 16% at 22.

## Overload

With the machine's load at 150, `lab/ceilings/overload.sh` **missed its bound:** 33,500 deliveries a second at twice the load, and 19,500 at three times, with 37,900 misses and no wrong answer.
We then ran three times the load side by side on this change, on its parent and on `e95ef162`. All three fell over 30 s behind, and had 64,000, 86,000 and 113,000 misses. So this change is not the cause.
But on a core that slow, a node delivers almost nothing until half of its clients have left. We did not find why.

Later, `50401006` ran on eight to ten cores that nothing else used. It made 32,900 deliveries a second at twice the load. At three times, two runs made 14,400 and 27,000, with 60,000 and 29,500 misses.
**So the bound is missed there too,** and the one good run of [1053](1053-overload-attacks-and-upgrades.md) does not stand. Three more ran beside the second, and were stopped before their check. By their logs, the same build with 32 turns had 33,000 misses, `e95ef162` had 22,200, and 0.1.0 had 5,800. **So under overload we are now worse than 0.1.0.**

## In turn with 0.1.0

The full crash ran three times on half of a 32-core VM, with the slice on the other half. The host was busy in both third runs.

| | `ee4c080f` | `50401006` |
|---|--:|--:|
| seconds until the last client is current | 18.0; 15.8; 27.0 | 14.8; 24.2; 26.3 |
| the others' p99, ms | 1,838; 3,371; 6,889 | 412; 664; 1,448 |
| the nodes' busy cores, of 3 | 2.61; 2.60; 2.64 | 2.78; 2.82; 2.80 |

So the crash is no longer three times as slow as in 0.1.0, but it is no faster. The survivor's steady work still takes 7% more, and leaves the crowd almost nothing.
