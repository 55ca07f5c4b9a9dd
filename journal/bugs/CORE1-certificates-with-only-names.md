# CORE1. Nodes could not reach each other with certificates for their names

**Found by.** An independent tester of histories.

**How it showed.** No client had a spare, the fallback to HTTP stalled, and a node without Postgres kept its clients. `levada status` found nothing wrong.

**Cause.** A node told the others the address from which it dialed the log, which no ordinary certificate has. They dropped the error.

**Fix.** It tells its `--name`, or else a name for this machine that its certificate is good for. The log and `levada status` name a node that reports, and has never been reached.

**Tests.** `TestNodesReachEachOtherWithCertificatesForTheirNames`, `TestANodeNamesItselfAsItsCertificateDoes`, `TestOnlyANodeThatWasNeverReachedIsReported`.

**Cost.** Nodes of `--cluster` look each other up by name, as their log does.
