# A budget is a side channel

Replaced by [536](0536-twin-databases.md).

**Problem.** No row that a user may not read is sent, and no error names a value. But whether a query is refused
depends on the work that it took, and work is done on hidden rows too. I tried it: a subquery that looks up one hidden
note, tests `body = GUESS`, and then searches a long list, repeated under 9,000 parents. The right guess was refused as
over budget, and a wrong one was answered. Counting the steps of tests ([112](0112-one-user-could-take-a-node.md)) had
made this one certain; without that, the time would have told the same.

**Options.**

1. Noise in the budget. It defeats a query that is tuned to the limit, but not one that multiplies the difference.
2. A penalty after a few refusals. It only slows the guessing, and a query would no longer be refused alone.
3. Evaluate the whole rule before any test of the query's, and use no index of the query's choosing. That closes it, and
   makes each list a scan.
4. Run first the tests of the columns that the table's rule looks at (70fb493). It costs nothing. Where gates have turned
   the rule into such tests, as in most queries, the others never see a hidden row. Marking the rule's own tests would
   not do: a query that says `team = 1` itself makes the rule vanish, and that test is then the only guard.

I took 4; only it was built. The test has a spy try 35 ways in, with and without the hidden rows in the database, and
asks that it hears the very same. It fails without the change. Indexed columns, and tables whose rule is looked up for
each row, are still open to guessing, and [the promises](../spec/promises.md#what-is-not-promised) say so.
