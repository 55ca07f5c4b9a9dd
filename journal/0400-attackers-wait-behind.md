# Attackers wait behind the rest

Replaced by [580](0580-one-scheduler.md).

**Problem.** With 10,000 clients on two cores under attack, a healthy newcomer waited 3 to 5 s at p99 ([301](0301-strangers-and-writers.md)), and nobody
had traced why. All runs here had cores of their own on a very busy machine, whose speed moved by half between runs.

## Where the seconds went

I stamped each arrival at every stage. These are means in ms for healthy ones, Tallyboard with `hostile`, `lurking` and `strangers` (`ca91bdb`, once).

| after the attack began | upgrade and reading | decoding | admission line | compiling and joining | its views |
|---|--:|--:|--:|--:|--:|
| 0 to 5 s | 98 | 11 | **2,537** | 32 | **1,072** |
| 5 to 10 s | 40 | 0 | **3,007** | 27 | 194 |
| 15 to 20 s | 38 | 0 | 7 | 21 | 24 |

The line was only where the wait showed. Its 32 turns were held by arrivals whose views stood in the quick lane, first come first served, behind
the attackers'. Each attacker could read 100,000 rows there, and more, since 64 openings are handed out before the first is billed.

Beneath that, the node was out of cores. Every user had a share of its own, each small, but 200 of them could have a million reads a second and two thirds
of a core for compiling. And an execution trace had the loop waiting for a core for 55 to 75% of the time. Go has no priorities: up to eight goroutines that worked
for attackers each kept a core for its whole slice.

## What changed (d8373c5)

- **A user leaves the quick lane as soon as it stands out,** at 12,000 reads. The workers count that down themselves, and put off what is beyond it.
  A query's weight counts too, so a hello full of bombs stands out before one is tried. The bar follows what is ordinary, but reads beyond it do not raise it.
- **Those who stand out share one worker,** which rests like the debtors'. It serves whoever owes and asks least. Large views that are open already are handed out in the same spirit.
- **The slow workers yield** after each thousand reads, which is as near as Go comes to a low priority.
- **Nothing is forgiven while a user waits for more,** and the own shares are smaller: 1,000 reads a second, from 5,000, and a 2,000th of a core for compiling, from a 300th.
- **Two ways not to pay are closed.** An opening whose socket had hung up was billed to nobody. And a compilation was waited for afterwards, so each new socket had one free.
  The wait now comes first, in one line with the large compilations, least debt first.
- A hello that hides its token is known by its first 8 KiB. Such hellos share 1 MiB a second, and beyond that the no takes half a second.
- A long list of constants no longer keeps its parsed form, so that parsed tests take 140 MB of the attacked heap instead of 255. The heap is gathered into huge pages with rests.

## The steps

Each is one run of 25 to 40 s, named by its main changes. The last column is the slowest healthy arrival as the node saw it, which was always in the attack's first seconds.

| | node's cores | slowest arrival, s |
|---|--:|--:|
| before | 1.97 | 6.3 |
| standing out, no forgiveness while waiting, the compilers' line | 1.80 | 5.4 |
| a resting worker for those who stand out; hanging up is billed | 1.92 | 8.1 |
| smaller own shares, a bar that attackers cannot raise; no huge pages | 1.92 | 5.9 |
| yielding; huge pages again | 1.79 | 3.2 |
| the slow no to strangers | 1.51 | 3.0 |
| the costly worker yields too; huge pages are paced (at the machine's slowest) | 1.92 | 4.2 |
| large views are paced for all who stand out | 1.85 | 2.3 |
| weight counts as reads | 1.71 | 1.0 |

[The document](../lab/fault/README.md#hostile-clients) has the final runs. First loads fell from 5.3–6.0 s to 0.16–0.35 s on Tallyboard, and from 2.8–10.9 s to about 0.1 s on Quaydesk.

**Wrong guesses.**

- *That the hellos' locks made a convoy.* They cost 11 ms.
- *That a lower bar would do.* Attackers raised the mean that it follows, from 23,000 to 50,000.
- *That forgiving nothing would end their own shares.* Most of them are not waiting all the time.
- *That rest should follow the clock.* An opening that yields took 6 s of it, and its worker then kept everyone waiting for ten. Rest now follows the time worked.
- *That gathering huge pages caused the stalls.* It took up to a quarter of a core, but the first seconds were as bad without it.

**The price.** An honest user who stands out shares a fifth of a core with the attackers, and can wait for one of their openings and the rest after it. Without an attack
that is rare: of 46,000 openings in a social network, 16 went to that worker, and none in Quaydesk or in a workload of long lists. The code grew, by 175 lines.

The lab's strangers wait for each answer, so the slow no cut their connections from about 900 a second to 240. One who opens more connections instead is bounded only as before.
So part of the gain in cores is theirs to undo.

## A device of an attacker's user

The soak once had four queries of healthy Quaydesk clients refused, since "this user's queries have read too much lately". That run had 500 agents for 400 clients and
their replacements, so a late newcomer could be given an attacker's `sub`. The refusal is right. Anyone with a token can make client ids, so an allowance for each device would be none.
The lab still counts it as a miss.

**Left.** An attack still takes over a core, so the bound on clients for each core does not hold under it. The first seconds of an attack on the slice were not traced.
