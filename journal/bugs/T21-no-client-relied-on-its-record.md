# T21. The lab killed a node on which no client relied on its record

**How it showed.** `guests:wipe-records` on Quaydesk wipes the records, kills a node, and waits until some client has been asked for its content. None was, and the run ended with no verdict. The same run failed in the same way when we repeated it.

**Found by.** [The soak](../0820-the-soak-on-the-present-core.md).

**Cause.** It was the lab's, and not Levada's. A client gives its content in its hello unless its record is the shorter way, so the lab has half of its thin clients name their records regardless.
But it chose the node only by how many records that had written. The run has 24 clients of the lab's own, and the node that it chose had written ten records, but had not one of those clients with a record.

**Fix.** The load now reports, for each node, how many clients are sure to name their records. The fault waits for a node that has one, and chooses it when the injury is due, not before. In the same run it passed that node over, killed one with four, and came to a verdict.

**It is as strict.** The fault still demands five records on the node, that a client is asked for its content, and that records are written again. The workload, the seed and the limits are the same. The report is up to a second old, so a node's only such client could still leave in that second.

**Test.** `TestOnlyClientsThatWouldNameTheirRecordsCountAsLeaning`. The run itself stays in the soak, and `kill-records` and `wipe-records` are in the lab's own tests.
