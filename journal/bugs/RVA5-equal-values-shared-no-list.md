# RVA5. One read took 1.4 GB if equal values were spelled differently

**Found by.** An independent tester of the fix for LIM5.

**How it showed.** 3,000 posts, each with its own spelling of one `citext`, were joined to 3,000 comments.

**Cause.** Lists were shared by the bytes of the join. And a request that was alone on its node had no bound but its query's budget, which counts each row once.

**Fix.** Lists are shared by equality. An answer that takes 128 MiB more than four times its replica is refused as `over_budget`.

**Tests.** `TestParentsShareAListHoweverTheySpellTheirValue`, `TestAnAnswerIsBoundedThoughItsRequestIsAlone`.

**Cost.** An answer by HTTP may repeat about 1.3 million rows in lists that cannot be shared, as beyond a junction.
