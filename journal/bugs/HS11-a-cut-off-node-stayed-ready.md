# HS11. A cut-off node that carries the log stayed ready

**Found by.** An independent tester of the cluster.

**How it showed.** One of three `--cluster` nodes reached only its clients. It kept them, and was ready at 35 s behind.

**Cause.** Its own server of the log counted as a connection to the log.

**Fix** (`logLost`). The log is lost without connections to most of its servers, or, for a node that carries one, without reports from any peer. A node that hears no reports asks the peers that it last knew.

**Tests.** `TestANodeThatReachesOnlyItsOwnLogServerIsNotReady`. In one run of the tester's case, the client was at most 5.9 s stale.

**Cost.** The last living node of three is not ready while Postgres is down too.
