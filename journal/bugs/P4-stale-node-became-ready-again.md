# P4. A cut-off node became ready again when its peers were restarted

**Found by.** The review of b9051ec.

**How it showed.** It then served old rows, also revoked ones, to new clients.

**Cause.** It threw away the answers of processes with new ids, which it could have learned only through the log.

**Fix.** Such an answer now counts. Where the peers have moved, Postgres tells the node, as in [P3](P3-cut-off-node-stayed-ready.md).

**Test.** `TestANodeThatReachesOnlyPostgresFindsThatItIsStale`. `TestNodeCutOffFromTheLog` needs a stale node that takes clients, so it now cuts that node off from Postgres too.

**Cost.** None. A node that reaches neither the log nor Postgres, and whose peers all refuse connections, still could not tell, and was ready until [T12](T12-a-node-that-reached-nothing-was-ready.md).
