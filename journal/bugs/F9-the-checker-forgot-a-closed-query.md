# F9. The checker forgot a closed query of a client that lagged

**Found by.** The review of b9051ec.

**How it showed.** On a starved machine the checker reported "query 1 is called complete, but is not open". The patch had been made before the node heard of the close.

**Cause.** When a client lags so much that a drop cannot be timed, the checker excuses it. It also forgot the query then, although later patches could still name it.

**Fix.** It keeps the query, and no longer times it by the client's clock. At the end of the run the query must be gone, which was not checked before.

**Test.** `TestALaggingClientsClosedQueryIsRemembered`, which also has a query that is never dropped.

**Cost.** None.

**Checked independently, and made stricter.** At first the query was judged only at the end of the run, so a node that kept it was never blamed if the socket ended first. Before the fix, a later patch that named it would have been. Such a drop is now timed
by the node's own clock, as a throttled client's is. `TestANodeThatKeepsALaggingClientsClosedQueryIsBlamed` plants a late drop, and failed before that change.
