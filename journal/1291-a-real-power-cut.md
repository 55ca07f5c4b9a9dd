# 1291. A real power cut in a merge

**The question for separate machines.** Our test of a power cut puts noise in what the manifest does not vouch for, so it cannot show a missing `fsync` ([1130](1130-a-copy-on-disk.md)).
Does a copy open, with right answers, when a machine really loses its unsynced writes during a merge? Three small machines answer that.

**It does.** One node with its own log followed Tallyboard at scale 0.2, with `--copy-mib 256`, 500 clients and 1,000 commits a second. The commit was `ab136d6f`, and `scripts/large-copy.sh` ran the other parts.
Twice we stopped the node while its stacks showed a merge, and then dropped what its machine had not synced.

| | the first cut | the second |
|---|--:|--:|
| seconds for which it was down | 31 | 2 |
| seconds from its start until the copy was current | 4.2 | 1.4 |

It found no damage and took no new copy. The checker compared 150 states with SQL and judged 130 writes, and found no violation.
The run's waits mean nothing, since the only node was down and the lab had not been told of the fault.

Two cuts sample little. They would show an `fsync` that is always missing, but not a short window between two.
