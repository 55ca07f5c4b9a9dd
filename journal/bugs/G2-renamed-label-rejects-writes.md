# G2. Renaming an enum label that a rule names rejected the writes under way

**How it showed.** After `ALTER TYPE role RENAME VALUE 'admin' TO 'owner'`, the writes that reached a node before the migration did were rejected for good as `bad_write`. Later ones waited for the new rule and were saved.

**Found by.** A tester of the core.

**Cause.** Before a node rejects a write that Postgres could not run, it confirms that it has missed no migration. It did so only for three classes of error. The old label gives 22P02, which was taken for a fault of the client's value.

**Fix.** The list is turned round. Every error is confirmed, except a verdict of Levada's own, a broken constraint (class 23) and a trigger's `RAISE`.

**Test.** `TestARenamedLabelOfARuleRejectsNoWrite`, which has that rejection without the fix.

**Cost.** A write with a value that Postgres refuses, such as a text that is too long, takes one more query, and is rejected only once the node has passed Postgres's latest commit.
