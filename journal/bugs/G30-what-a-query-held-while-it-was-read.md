# G30. What a query held while it was read was not all charged

**How it showed.** One user opened a count with 40,000 groups on each of 250 sockets, and the node grew by 2.1 to 2.9 GiB within seconds. One user may have 512 MiB, and Go's collector doubles that.
Lists that had to be sorted took 0.4 to 1.6 GiB in the same way.

**Found by.** A tester of the fix of [P62](P62-wide-queries-on-many-cores.md).

**Cause.** A paused run was charged only for the rows that its lists had read. An aggregate's groups counted once the whole window had been read, and a sort's buffer never did.
And each of a user's clients may have a task part way through. Those advanced in turns, so all 250 reached their full size before the first was audited.

**Fix.** `View.Size` now includes the run that is under way (`run.size`): its copies of rows, its sort buffers, key ranges and drivers, its remembered verdicts, and its pending changes and routes. A total's size is kept current as rows are counted,
and now includes each group's key, sum and extremes, which were left out even of a finished view. All of this counts hidden rows, so it can only lead to `overloaded`, never to `over_budget` ([536](../0536-twin-databases.md)).

That alone left the node at 1,145 to 1,248 MiB, since the user then sat at its bound. So while a user holds over `user_mib`, the turn of any of its large tasks goes to the oldest of them, whichever client that is for (`Queue.turnOf`).
The tester's counts now take 745 and 896 MiB, and its sorted lists 410 and 513.

**Tests.** `TestWhatAQueryRetainsWhileItIsReadIsCharged` and `TestTheLargeQueriesOfAUsersClientsEndOneAfterAnother`. The random tests check the sum of the groups' sizes.

**Cost.** A grouped `sum`, `min` or `max` is charged more than before, so a user reaches its bound with fewer. While a user holds that much, a large query of one of its devices waits for the older ones of the others.
Counting a row takes a few more additions, which we did not measure. The sizes are estimates, and what the store's own cursors hold, as for a search by words, is not in them.
