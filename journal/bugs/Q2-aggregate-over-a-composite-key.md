# Q2. An aggregate over a composite key showed 0, or another parent's figure

**Found by.** The review of b9051ec.

**How it showed.** With `task (org_id, id)` and a child `entry (id, task_id, org_id)`, task 1/7 showed no entries where Postgres had two.
Tasks 1/2 and 2/1 showed each other's sums. The status was `complete`.

**Cause.** A node keys an aggregate's row by the join's values, in the order of the child's columns in its table. The TypeScript client built that
key in the order in which the relation lists them. The two differ if a foreign key names its columns in another order than the table has them.

**Fix.** The client's `Plan` sorts the join's pairs by the child's columns, as the node's parser does.

**Test.** `packages/client/test/composite.test.ts`, against a real node and Postgres.

**Cost.** None.
