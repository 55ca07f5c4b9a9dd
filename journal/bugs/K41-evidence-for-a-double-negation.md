# K41. An exists inside a negated one sends all its evidence (open)

**Found by.** An outside check of assertions ([2661](../2661-an-outside-check-of-assertions-comparisons-and-subtotals.md)). It stood only among the costs of queries.

**How it shows.** "The first tag all of whose jobs are billed" needs every job of that tag, and an invoice for each. Beyond `budget.query_rows`, a list of one row is refused.

**Cause.** An assertion lets a client leave a row out. To show one, the client still has to find its `where` true. If it held one of the jobs for another query, and no invoice, it would find it false.

**What it costs others.** Nothing that we could measure. On one simulated core with 200,000 jobs, the query takes 367 ms, and a bystander's commits take at most 15 µs meanwhile.
The same holds for the orders by a relation that read all rows ([2941](../2941-pages-of-a-ranked-list.md)): 404 ms, and 15 µs. Both are priced, and pause.

**Why it is open.** The node could send less only if clients took its word for the listed rows too. Each client would then need new rules for a pending write on a job whose invoices it lacks, and older clients would have to be told apart. That is a new part of the protocol, which we did not build.

**Test.** `TestAListOfOneWithAnExistsInsideANegatedOneIsAnswered`, which is expected to fail.
