# A personal list is run once, for nobody in particular

**Problem.** Quaydesk's ticket rule names the user four times, so each of a team's 83 clients had its own copy of seven
lists ([101](0101-personal-lists.md)), and 6,667 clients overloaded a node. Yet nearly all those copies held the same rows.
A list differs for me only if it has a private ticket that is mine, or one that I have snoozed, seen or am kept from.

**Options**, of which only the last was built.

1. Share the list without its personal conditions, and filter it for each user. Each user still has a window to keep for
   each change, the shared list needs an unknown number of rows past the limit, and evidence has to be put together from both.
2. Split the rule's `or` into a shared branch and personal ones, merged at the limit. It does nothing for `not exists`,
   or for "my" related rows.
3. Share child windows between views. It saves the customers and tags under the inbox, but not the updates of the lists.
4. Run the query for a user whom no row mentions, and note whom its rows do mention. For everyone else each test would
   have gone the same way, so the view is theirs too, with its evidence. Those who are mentioned get a personal view as
   before. They are held for it as for a gate, and looked at again every 4 s while the view changes.

It knows nothing of the shape of a rule, and changes no operator. Where no index lists everyone's rows for a parent
(`snooze` has the agent first), or there are over 32, the window is *blind*: it hears of changes, and for what was there
before, each user is looked up. A plan keeps an account, and stops opening common views if its users do not meet or are
mostly mentioned. One that serves nobody, or is mostly updated in vain, is given up.

**Measured** with 6,667 clients on 3 cores. These are single runs of 30 s on a busy machine, where the lab itself added 250
to 860 ms at p99, so the counts and the cores say more than the waits.

| | views | updates a second | node cores |
|---|---|---|---|
| 88db3ac, from 101 | | 48,000 | 2.1, overloaded |
| 3c43839: common views | 162,000 | 44,500 | 2.13 |
| cb61e85: without lists of single rows | 116,000 | 7,300 | 1.24 |
| e53187b, with [181](0181-crowds.md), [182](0182-recipes.md) and other people's work | 115,000 | | 1.03 |
| the same with 13,333 clients | 230,000 | 17,000 | 1.57 |
| with 17,000, when a second loop starts and groups move throughout | 311,000 | 25,100 | 2.26 |

At d7b27d8, with Postgres kept off the load's cores, 6,667 clients took 1.01 cores and waited 431 ms at p99 from commit to client,
108 for an open and 159 for a first load. 13,333 took 1.66 cores, and waited 636, 404 and 960 ms. Postgres was then short of cores,
and the second run is not valid: it made 2,809 of 2,933 direct writes a second. Neither run had a miss, or was checked against SQL.

In a replay of the same commits without sockets, one in ten of the subscriptions to `inbox` has a personal view, and one
in forty of those to `at_stake`. A hundred a second leave a common view, and three quarters as many come back.

Tallyboard has no common view, so it pays nothing. The lab's checker found no violation in 5,000 states of Quaydesk at scale 0.01,
with 1,000 clients on two nodes.

**Wrong guesses.**

- The first version gained nothing. A gate turned "it is shared with me" into a list of ticket ids, which went into the
  common form, and nearly everyone has some ticket shared with them. A common form now keeps a subquery that grants
  single rows by their key. Lists of teams, and lists of what is denied, stay lists.
- A common view holds rows that only some user may read, and ran the query's other tests on them. That would have let a
  user guess at hidden contents by the budget, which [promises.md](../spec/promises.md#what-is-not-promised) rules out for
  such rules. Those tests now wait behind a guard (ccce552).
- The guard took `incident = true` for such a test, though a partial index gives it away. The view of incidents then heard of
  every ticket of the tenant, and 13,333 clients fell 27 s behind. The limit on waste, which counted ticks, never fired; it
  now counts work (e53187b).
- Testing each subscriber against the users that a tick mentioned was an eighth of the ticks' time. It is a scan of hashes now.

**Tested** by a new kind of random case, with users who open the same queries and are seldom in the rows. Of 17 breakages made on
purpose, 12 were caught within 5,000 seeds, and three more once the generator had been widened for them. Most of their shrunk
cases are kept. The other two change no answer.

**Still weak.** Only the claim `sub` is left out. One personal related row, such as "seen by me", gives its user the whole list
again. Loops do not share views, so a second loop has its own common ones,
and evening out the two still takes half a minute. And the workload is harder than it says: its stride
through the agents is 3, so the first 20,000 clients are all of the giant tenant, 83 to a team. We left that as it is. With
clients spread over many nodes fewer meet, and common views save less; so do they have less to save.
