# O109. New names for the log's servers take away its majority

**How it showed.** The three servers were replaced one by one, each under a new `--name`. JetStream stayed down with all three running, and WAL piled up. Clients stayed current.

**Found by.** A tester of the operator's tools.

**Cause.** By reading: JetStream counts every name that has ever joined, and nothing removes one. Three servers are no majority of six.

**Why it stayed open.** Nothing was built. To remove a name takes NATS's system account, which Levada does not set up, and a majority, which quick replacements lose before a name could be known to be gone for good. A server that is only cut off must not be removed. Names that Levada derived from addresses would cause this very failure at the upgrade. The guide now says to keep the name.

**Closed** by [979](../0979-four-small-stalls.md).
