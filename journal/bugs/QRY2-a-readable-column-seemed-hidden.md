# QRY2. After a pending write, a list showed a readable column as hidden

**Found by.** An independent tester of queries.

**How it showed.** A row that came in from a query without salaries was listed without its salary, as `complete`, in both clients.

**Cause.** A guarded family that is only shown is not among a query's needs. That is sound only for rows which the node has listed for it.

**Fix.** A shown row that lacks such a family puts the answer in doubt, unless the node has listed it for some complete query that shows the family. A mutator's read by key has the same test.

**Tests.** testdata/overlaps.json, which both clients run.

**Cost.** While writes are pending, a pass over the rows of each list that shows a guarded family.
