# Explain runs the query, and doctor changes nothing

**Explain.** Plans here have no statistics: a node races a plan's ways and keeps the first that is cheap enough (003). So which way a
query takes cannot be known without the data, and `levada explain` asks a running node, which opens the views on a snapshot beside
its ticks and keeps only the counts. On Tallyboard at scale 0.01 a board took 0.3 ms, and a query that held 51,590 rows 79 ms. One runs at a time.

To say *why* a view is personal we need to know which values came from the token, and a canonical form has forgotten that, on purpose.
Carrying it through the rewriting would have touched the code that most needs to stay simple. Instead each claim is changed in turn,
the query is compiled again with the same gates' facts, and the tests that changed are the reasons. That cannot disagree with
the real sharing, since it compares the real keys. It is blind to claims that the asker leaves out.

Advice goes by what was read: an index is named only where an operator read over twice what it found, since a scan of a small table
needs none. Our first version missed three cases. Two showed on the live cluster, in one query: rows that were found through a driver and then mostly
filtered out, and a subquery with no index on its join, which read nothing only because no parent had matched. The third showed in
the tests: a query holds the rows that fail its subqueries, so it looked thrifty while it found nothing. The test takes every piece of advice,
and fails unless the reads at least halve. Mending the third made it advise a useless index on Quaydesk, for rows that only a subquery
rejects, so the two kinds of waste are now told apart. Advice is still a guess: nothing builds the index to try it. A refusal's own advice now comes from the same function, and so learned about ranges.

**Doctor.** The checks of tables are SQL functions that a node installs. A doctor that installs things is one that nobody dares to run on
production, and a second set of checks would drift from the first. So it installs them in a transaction, looks, and rolls back. It takes the
flags of `serve`, so that what is checked is the real command line.

**A node that starts while Postgres is down** could serve its old copy. It does not: only Postgres can say that the copy's epoch has not
ended, and it holds the secret that signs client ids. Clients keep their replicas and their pending writes, and running nodes keep
serving, so the cost is small. The node waits, says so everywhere that one might look, and goes on from its own copy with no resync.

**Uninstall** had two holes. It left records that were in a database of their own; and a node without a tailer, still running, would make the
table of records again. It now refuses while any of our sessions is connected. (A node that holds no connection just then is not seen.)
Removing the ledger is the extreme of collecting it, so the test applies a write, keeps the client from hearing of it, uninstalls, and
installs again: the new secret makes the client's id foreign, and the write is reported as unknown, not applied twice.
