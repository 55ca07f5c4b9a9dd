# The checker's first verdicts

All runs had three nodes, on a machine that was shared and very busy.

**It passed at once, which needed explaining.** At scale 0.002 and 60 commits a second, every state of 67 clients was compared with SQL:
12,674 of Tallyboard and 12,760 of Quaydesk, with no violation. A checker that is blind to real histories would say the same. So I
took a real Quaydesk run and lied to the checker about it, in three ways, on a sample of 400 states and the 100 last ones:

| the lie | what it found |
|---|---|
| notes, not whispers, are private | 610 unreadable rows, 775 wrong answers |
| no agent's row ever changed | 2,525 wrong or missing rows, 1,466 unneeded ones |
| no draft was ever written | 299 lost effects of writes |

**Comparing is slow.** It does about 130 states a second with 16 connections, and 40 with the load average at 90. Most of that is
Postgres running the queries. So a run of more than a few thousand states is sampled.

**The checker was wrong about slow readers.** It blamed a node for a closed query that was still synced 5 s after its grace period, by the
time at which frames were received. A slow reader receives them 20 s after they were made. It now uses a time that the node must have
reached: that of the commit which a patch leads to, or one interval more for each beat (3fe20a3). The limits are the same.

I expected that to clear two failed runs, and it did not: 134 violations became 100, and 12 stayed 12.

**The rest were the node's, and are open.** Both runs had 200 commits a second, a tenth of the clients in each scenario, and a fault, and
the machine was overloaded. In one, a healthy client closed four queries and opened four. The new ones were complete 11 s later, and the old
ones were dropped 26 s after the close, with a grace of 15 s: the period seems to begin only when the opens behind it are served.
Patches kept coming meanwhile, and no row was wrong. With 100 commits a second it did not happen, neither with over-budget queries
alone nor with the other scenarios and the fault. I left the check as it is.

**One check became stricter.** The protocol at first let several tokens be in flight, so a state passed if it was right under any of
their claims. It now allows one, and a state has one set of claims (0030136).
