# A mutator that may cover a ban runs again

## The problem

A session rule can say "unless a team of this user has a row in `ban`". No lock holds off a new row, so a deferred trigger tests the rule again when a mutator commits ([1521](1521-reading-past-a-snapshot.md)).
That test also sees the mutator's own changes. A mutator that left the team after the ban had committed passed it. No snapshot that SQL can get has both the latest commits and the rows that the transaction has deleted.

`@levada/server` asks on a second connection. A backend in another language did not have to.

## Options

| option | verdict |
|---|---|
| Lock the rule's tables for every mutator. | Every sign-in that writes one of them would wait for all mutators. |
| Require the second connection. | A backend that ignores the rule is silently unsafe. |
| Lock the tables on any second attempt. | After an outage of the backend, all waiting mutators would run one at a time. |
| **Refuse the commit if the mutator has written those tables, and lock them on its next run.** | Chosen. |

The transaction's own locks say whether it has written such a table or one of its partitions. The refusal is SQLSTATE 55P03, which backends already take for a passing error.
The next claim locks the tables against other writers, and then tests the rule in the latest snapshot, since a ban may commit while it waits for the lock. After that no ban can come, so no further test is needed.

## Telling the next run

The refusal rolls everything back, and the backend tells the node only "try later". A sequence survives a rollback, so the refusal puts a hash of the write's id there, and a claim locks if it finds its own.

One value is not enough under load, since another refusal can replace it. With 50 such mutators a second, and the node's waits doubling from 10 ms, about one in five would by calculation never find its own hash.
So the sequence also has the time of the refusal, and a write that has failed three times locks if any refusal is less than 10 s old. The hash and the time decide only how soon a mutator gets its lock. Whether it may commit depends on neither.

A backend that does look on a second connection says so in `levada.looks_again`, and is never refused.
