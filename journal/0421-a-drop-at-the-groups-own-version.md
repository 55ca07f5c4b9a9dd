# A drop at the group's own version

**Problem.** A held group could not be told of a drop, since a drop deletes the rows that no other query needs *at the client's version*, and its counts
had gone on with its views. [321](0321-one-hub-for-life.md) gave that up, removed the test, and reworded promise 12.

**Options,** all but the last on paper.

1. Say "dropped" and delete the rows later. The replica would hold rows that no query needs.
2. Move a group on first when a drop is due. That is late by as long as its views take, and does nothing for other holds.
3. Open its views again on an old snapshot. That costs as much as ending the hold.
4. Freeze the group. Its replica stops counting, and remembers for each query a *still* of its view, whose rows are copied only when that view
   changes or closes, once for all groups. Subscriptions go on as before. A drop takes one still out, and goes in an ordinary patch at the old version.

**Choice.** 4 (fd0f1a5). It also lets a held group have the commits from before the hold, and spares counting for it meanwhile. A transaction of several ticks
freezes each group that it touches, by the same path. A query that names what is gone is now a subscription without views, so dormant queries no longer have grace periods of their own.

**Wrong guesses.** Both were found by dropping a column of Quaydesk that an index had, and with it the index. Groups were then held for most of a minute ([422](0422-what-a-held-group-costs.md)).

- *That other holds are short.* A view that an ordinary tick stops waits behind all the costly ones, and the checker found 93 late drops. By then the tick has been counted in the group,
  so the hub now keeps each tick's deltas until its end, and takes them back from a group that it turns out to hold (7f36456). That is two appends for each changed view.
- *That a query is never closed between its refusal and the news of that.* 12 drops were still late. Such a query is now dropped at the old version.

**Tests.** The simulation now stalls after some commits for longer than a grace period: partway through, or opening no view, or moving no group on. Every closed query must be dropped by then,
and each such patch is compared with the reference like any other. With freezing turned off it fails at seed 7, and without the taking back at seed 24.

Of 6,000 further seeds, two failed. In 21568 a drop was waiting for a busy socket when a long transaction began, which touched nothing of that group, so it was never frozen; it now is.
In 24828 stalls held a debtor's group for over 3 s, and its query was refused, as it should be. The simulation now accepts that one refusal, from such a stall until the client is next current.

**Left.** A group that a node hands from one of its loops to another has no version on the second until its views are open there. And one long tick still delays everything.
