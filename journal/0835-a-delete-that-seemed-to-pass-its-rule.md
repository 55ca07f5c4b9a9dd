# 835. A delete that seemed to be saved against its rule

A tester's recording checker replays Postgres's commits in order, and judges each saved write by the rule in force just before it. In one run, with seed 101, a delete was saved although that rule was false.
It committed 2 ms after another transaction. The run's history was not kept, so we cannot say for sure what that transaction was. We take it for a race with `levada apply`, which
[the documents](../spec/writes.md#a-revocation-that-races-with-a-write) permit: only a write that starts after the apply has committed must go by the new rules.

- The false rule was not the table's first one. An apply had brought it in during the run.
- The checker numbers commits by a deferred trigger that locks one row. So a write that is under way queues behind the apply's commit, and follows it closely.
- With each apply's commit slowed by 150 ms, the same seed gave 12 such reports among 1,241 saved writes. In the two that were printed, the earlier rule held, and the write committed 17 ms after the apply.
- With no applies, and the app's commits slowed instead, there were none among 1,792.

A race with a revocation of rows does not explain it. A rule with a subquery is judged again after the deferred triggers, and so after that lock. We held a delete under the same rule at such a lock,
and took its right away in four ways, by changing the granting row or by adding or changing a row for its `not exists`. It was rejected each time.

Nothing was changed. A checker should allow a write the rules that were in force at any moment since it was sent.
