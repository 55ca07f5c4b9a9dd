# A hidden value steers nothing

Replaced by [536](0536-twin-databases.md).

**Problem.** [302](0302-a-guess-a-second.md) left any synced column of a hidden row open to guessing through refusals.

**The test came first.** It runs a random case, with small budgets, beside a twin that differs only in what hidden rows have in
*private* columns: those in no key, rule or index. The user must hear the same, and the nodes must count the same reads, work and
sizes, since otherwise some other budget would tell. Of 1,000 seeds, 41 heard a difference and 247 more counted one. So the hole was wider than
302 said: a rule that is a plain test leaked too, through routes, crowds, drivers and the bytes held.

| option | |
|---|---|
| Leave the work as it is, and charge a bound that does not depend on hidden values. | Not built. A rule's lookup has no fixed price. The charge for room would be every row passed over, readable ones too, which refuses more searches than the next option does. And time would still tell. |
| Try the fast way, and the discreet way only near a limit. | Not built: which of them ran is plain from the time. |
| Run only the queries that the app lists. | Not needed for this. It would still be the one remedy for indexed columns that costs no index. |
| **Look at no private column until the row is known to be readable** (2b6bc4f). | Taken. Both twins then do the very same things, so every limit agrees, and so does time. |

302 turned the last one down because a search would hold every row that it passes over. It need not. A readable row that fails cannot pass until it
changes, so it is forgotten. Only hidden rows are held, whatever they have.

**What it took,** beyond the order of tests:

- A private equality or join is part of a route only if the route's other terms prove the rule. Crowds, nudges and drivers likewise.
- A row that is not delivered counts for no bytes under 1 KiB, and above that for the power of two below its length.
- There is no common view for a query that uses private columns under a rule that can deny one user what it grants to others.
- A hidden row has no place in an order by private columns. At first I held whole ties, and one of Gavel's lists grew from 27 entries and windows
  to 254. Now only readable rows are ranked, and cut at the limit (2568e42): 47.
- An entry for each row passed over had every change of a ticket repair each search of its team: 14,525 updates a second in a replay of
  Quaydesk, from 7,956. So the rule is first probed in the copy (58c5839): 7,780.

The twins then found what I had not thought of: a `not exists` that ran out of budget counted as true, and the work after that depended on a hidden value.
Seed 20,201 found that an update which hid a row kept its related windows if the new value of their join was the old (d4ca13d).
And a view goes through the tick that changes its gate with the gate's former fact. That stays, and the test allows for it.

**The price.** Lab runs of 25 s, before and after, with 400 to 2,000 clients. No query was refused in any, and the checker found nothing.

| | reads for an opening | size of all views | work of ticks |
|---|---|---|---|
| Tallyboard | 69.0, 68.5 | +0% | +20%, but equal in a replay |
| Quaydesk | 26.0, 29.3 | −1% | +17% |
| Huddle, Plaza, Orbit | within 1% | within 2% | within 2% |
| Odd | 1,371, 1,368 | +10% | +18% |
| Gavel | 146, 148 | +40% (+18% in another run) | +20% |

Replays of recorded traffic into the copy and the hub, twice each on a busy machine, in ms of CPU a second: Tallyboard 243 and 267 before, 240 and 261 after;
Quaydesk 334 and 359, then 374 and 387; a freight board that filters by unindexed columns under a `not exists` 448 and 482, then 615 and 656.
Orbit, whose counts did not change, ranged from 503 to 614, so that is the noise.

Some queries *are* refused sooner. Under a rule that is looked up, a search by a private column could pass over a million rows. Now it can pass over
500,000 readable ones, or 33,300 hidden ones. Any sound way has such a bound, as long as hidden rows that match take memory.

**Indexed columns** stay open, as [194](0194-secret-columns.md) argued: a seek among hidden rows has to be bounded. One case can be closed for nothing. Where
a rule has `tenant = CLAIM`, a join or a second equality could put another tenant at the head of an index. Such a binding is now not made (c42468f),
which closes, to other tenants, all that follows `tenant` in an index. 7 of 1,000 twins with such indexes had differed. It does not hold for `sub`, since a common
view reads everybody's rows, nor for a table that a rule's subquery reads along such an index.

**What a spy still gets.** On loopback, on a busy machine, a right and a wrong guess in random order, each from a new user. Times are medians, in ms.

| guess | before | now |
|---|---|---|
| 302's, under 40,000 windows | 12 of 12 right guesses refused, no wrong one | both always refused |
| the same, under 15,000, by time | 33.0 against 14.8; slower in 30 of 30 pairs | 37.9 against 37.4; in 149 of 300 |
| a pattern that is slow once its start matches | 107.7 against 10.7; in 30 of 30 | 10.6 against 10.6; in 160 of 300 |
| a row of 811 bytes against one of 5 | 16.9 against 15.6; in 21 of 30 | 34.8 against 21.5; in 275 of 300 |
| a prefix of an indexed column | 12 of 12 refused, no wrong one | the same, in 32 ms; by time, 30 of 30 |

So time tells a row's length more plainly than it did, since a hidden row is now always held.
