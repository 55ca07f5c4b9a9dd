# A close lay unread

**Problem.** An overloaded node dropped closed queries late: after 23 s with a grace of 15, and on the cluster after 37 with 30.
One core shows it in three minutes: Quaydesk at scale 0.02, 3,000 clients, 2,000 commits a second, seed 7. That is several
times what the node could bear on the half core that a shared machine gave it.

| | violations of promise 12 |
|---|--:|
| before | 299 |
| requests are heard before each patch (0bb5b49) | 27 |
| with all that follows (7116a45; the node had 0.9 of a core, and fell only 8 s behind) | 0 |

**First cause.** A close was stamped when it was read, which seemed enough. But opens and closes shared one queue of 1,024
with everything else, and a loop that was behind took all 16 waiting ticks before it looked there. So sessions blocked on an
open, and the close behind it stayed in the socket. Now a request never waits for room, until its own client has 256 KiB
unheard, and the loop hears all of them before it makes any patch. I did not give closes a queue of their own: one can overtake
its own open, and nearly every open comes with a close anyway. What is costly in an open is rationed later.

**Second cause,** found by reading. A client that waits in line was not read at all, for up to 20 s. Its input is now looked
at every second, and a close counts from then. This is the likely cause on the cluster, where it happened in a rolling restart.

**Third cause.** I took the 27 for more of the same. Their histories showed no patch at all for half a minute: the group was
held for a view that had to be opened again, and a held group cannot be told of a drop, since a state travels with its rows.
The view starved: see [193](0193-overload.md). The same happened later to a hostile user, who waited for the debtors' worker.
I proposed that the checker judge only patches. That would miss an idle group whose drop is never sent, so the checker stayed, and
a debtor's query that holds its group for 3 s is refused (d621278).

The run that first showed it (scale 0.1, 6,667 clients) then fell 37 s behind with no violation. It got in because every queue had a bound, and "the sender waits" looked like a harmless outcome.

**Left.** A node that takes over 5 s for one tick, or to open the views of all its held groups, still beats while it drops nothing.
