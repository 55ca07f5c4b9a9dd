# 2683. A load that every newcomer passes

**Seniority was taken out** after its runs on five machines ([2681](2681-the-target-with-placement-and-spares.md)), and came back in a narrower form ([2901](2901-few-loads-at-once.md)).

**The problem.** After a machine's death, 99% of 36,283 clients were current in 15.7 s, and the last in 28. About 30 had been welcomed at 3 s, and were done at 17 to 28 s, when the run's load stopped. Their nodes went on loading 100 new clients a second.

## The cause

It was not the line. On the last client's node, every resume had had its turn and joined the engine by second 15. No turn lasted over 1.5 s, since a client whose user is in debt gives its turn to the next.

A user's credit is 2 ms of work. The mean load on that node was priced at about 3 ms, and in a smaller run the dearest of 16,775 loads cost 4.3 times the mean. The three last clients had first loads of 47 to 48 KB, against a median of 41.
Beyond its credit, a load waits 400 times its work, and ten times more for each user who is backlogged, as most who are loading are. That is harmless while a core is ever idle. But on a full node the gateway lets a newcomer in whenever a turn is free, each with fresh credit. So there is no idle time, and the newcomers are themselves the backlogged users.

The simulation shows it with no commits at all, on one core, with 96 turns and an endless stream of loads of 3 ms:

| one load of | before, s | after, s |
|--:|--:|--:|
| 3 ms | 1.3 | 1.00 |
| 6 ms | 7.0 | 1.01 |
| 12 ms | 20.5 | 1.02 |
| 60 ms | over 60 | 1.14 |

The cluster's counters do not have each client's cost, so that its stragglers were these loads is an inference. Rare ticks do not explain them: the last waited through four seconds that had 5 to 8 ticks each.

## The options

| | |
|---|---|
| More credit for a load | Not built. It moves the edge, and each attacker's account gets it too. |
| Equal turns among those who load | Not built. With 100 to 350 of them, that is about the 400th that they had. |
| No newcomer while an old load lasts | Not built. One costly query would close the node. |
| **The oldest load shares the turns of the later ones** | Chosen. |

Once it has lasted a second, the oldest load gets as much work as all the others together. It runs only where one of them was next, so it passes no repair, patch or open that they would not.
More arrivals now give it more turns. Its wait depends on the work of those that came before it.

**What an attacker gains** is half of the arrivals' time, until its reserve is spent: at most 500 ms of work, less the more queries it has, and not renewed by connecting again. Behind 20 users with 500 costly queries each, the load of 60 ms took 2.0 s.

## Connected clients were passed too

Our first version was only for loads. But in ten minutes with no fault, on busy machines, one open took 22 s, and 27 patches brought a change of a held row over 5 s late.
In the simulation, beside the same stream, a connected client's costly open took 60 s. So did a grant of access to 150 rows, during which the client gets no commit.
Any client that waits in debt now becomes senior as a load does, and those took 2.2 and 2.4 s. Only loads give up turns.

**What is left.** A user in debt still has only its share of a node that repairs and patches alone fill.
That run's longest wait, of 80 s, is not explained. The cluster was calm then, and no query was refused, as one is after a pause of 30 s. It may be the lab's, as in [2564](2564-the-two-stragglers.md).

## A place waits for room

A new place makes a client drop its spare ([2700](2700-placement.md)), and in a crowd no node invites it to dial another. So the places that follow one death left clients unwatched for the next.
A watched client is now told a new place only while its node may invite. Otherwise it keeps its old place and its spare until a later review. This was tested, and not measured.
