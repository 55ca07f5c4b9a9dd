# G7. Upserts that raced for one new row were rejected by a second unique index

**How it showed.** Six devices upserted the same new row into `tag (id primary key, name unique)` at once. Between 24 and 52 of 6,000 upserts were rejected for good for `tag_name_key`, though every order of them is valid.

**Found by.** A tester of the core.

**Cause.** `ON CONFLICT` resolves conflicts only on the key. Two inserts can both pass its first look, and the loser then fails on the other index.

**Fix.** Postgres reports that failure only once the winner has committed. So an upsert that breaks a unique or an exclusion constraint is run again at once, up to twice, and then finds the row.
A lock on the key would not have kept out the app's own inserts.

**What is left.** An upsert that loses three such races in a row, with the row deleted after each, is still rejected.

**Test.** `TestAnUpsertThatLosesARaceForItsRowUpdatesThatRow`. An index expression holds the upsert between the first look and its index entries. Without the fix the upsert is rejected.

**Cost.** A write whose upsert really breaks such a constraint runs three times before it is rejected.
