# Making the rare common

The random test's tables have a dozen rows. On those no 32-bit hash collides, no opening falls off the history, the first
root always wins, nothing is costly, and no gate finds more than 32 rows. So 200,000 clean seeds said nothing of that code.
Tables large enough to reach it would take the naive reference hours, so the bounds come down to the tables instead. Each
is a knob of the case, and so shrinks and replays with it:

- 1 to 20 different hashes for routes and row contents, a history of 1 or 4 changes, a first attempt of 1 or 4 reads
  (`view.Strain`);
- gates that gather 1 or 2 rows;
- sharing switched off;
- budgets for an opening's reads and for a user's rows that run out half way;
- in one case of 25, ten times the inserts.

| at | seeds | patches | replicas checked | distinct answers | of them from Postgres | failures |
|---|---|---|---|---|---|---|
| 792a668, from 2,000,000 | 100,000 | 1,915,764 | 4,941,420 | 2,690,029 | 132,943 | 0 |
| 035907a, from 3,000,000 | 100,000 | 1,913,212 | 4,928,408 | 2,682,053 | 138,274 | 0 |

The second opened 2,126,057 views: 1,194,390 with weak hashes, 341,270 unshared, 223,123 as costly, 96,593 gates that
gather, and 45,630 on a table of over 40 rows. It had 287,116 moves, 106,279 reopenings, 54,616 crashes and 20,536 refusals.

An earlier 20,000 seeds had two failures, both the test's own. A node with a new copy may resend rows at a resume, and
the test asked that of the node that the client had *moved* to while the patch was on its way. It now asks the node that
made the patch. One of the cases is kept.

Five mistakes were then put into the engine, and each given 450 seeds. Three were named: a colliding row of another table
let into a window, a gate's list cut short, and an opening adopted past the history. A broken chain of colliding rows made
the run time out. One survived: taking every hit for routed, which needs a collision, a driver and two more changes of the
same row.
