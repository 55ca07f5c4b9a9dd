# A guess a second

**Problem.** [114](0114-a-budget-is-a-side-channel.md) and [194](0194-secret-columns.md) left values open to guessing through refusals. I set out to close that
channel, and leave only time. **It is not closed.** This is what I measured, and why nothing was built.

**The attack,** on a table whose rule nests `exists`. A subquery looks up one hidden note and tests `body like 'c%'`, under 5,000 parents, four times.
If the guess is right, each of those windows has to remember the note, in case its rule comes to allow it, and the query is refused for
holding over 50,000 rows. Twelve guesses gave twelve right answers, in 0.4 to 1.8 s each, on a busy machine. The column was in no index.
With 200 or 1,800 windows and no refusal, twelve timings of each did not tell reliably, so refusals are the easier channel.

| option | why not |
|---|---|
| Count only readable rows. | The hidden ones take memory all the same, so they need a bound of their own, and that tells as much. |
| Draw the limit at random. | The attack multiplies the difference, by as much as it likes. |
| In subqueries, run the rule before the query's tests. | That ends the multiplying. But a query can then be padded to one row under a limit, and there are six: rows, bytes, reads, routes, and a user's rows and reads. All would have to be random too. |
| Run the rule first everywhere. | It closes the channel for columns in no index. A search then holds every row that it passes over, and honest ones are refused. |
| After a few refusals, refuse or delay the user's like queries unrun. | It would cut the rate, but a query is then no longer refused alone, and it hits those who search too widely by accident. |
| Run only the queries that the app lists. | Sound, and it stops query bombs as well. But our own client makes queries as it pages, so an app could not write the list. |

The first three would make the attack harder to write and no slower to run. The last is the one to build, with a way to record an app's queries.
Until then `secret` is the remedy, and [the promises](../spec/promises.md#what-is-not-promised) now give the rate.

The fourth option was [built after all](0410-a-hidden-value-steers-nothing.md).
