# What a budget tells cannot be hidden, but it can be not asked

**Problem.** [114](0114-a-budget-is-a-side-channel.md) left indexed hidden values open to guessing, through refusals and through time.

**Counting only readable rows** against the budget looked like the answer, and is not. The work on hidden rows then needs a bound of
its own, and a query can be padded to just under any bound, so that one more row decides. Without a bound, a refusal becomes a wait,
which tells the same. So while a query can seek by a value of its choice in an index that has hidden rows, something leaks.

**Seeking only behind the rule's columns** is sound, and ends lookups by key, by parent and by assignee, which is most of any app.

**So the app says which columns matter** (df96cb0). A `secret` column is sent to those who may read its row, but no query may test it,
join on it or order by it, and no index that has it is read, since even the place of one's own row among hidden ones tells. That
closes refusals and time alike, whatever the table's rule. If a migration renames the column, its table is closed until the rules
are mended. For other columns the leak stays, and [the promises](../spec/promises.md#what-is-not-promised) say so.

**Going through the list of attacks again** found two gaps (1be71cc). Schemas, which now come through the log, had no fuzzer. And part
of compiling runs on the loop, where a panic would have ended the process; it now costs one query. No input is known that causes one.
