# N34. A node takes several times its budget for views (open)

**Found by.** An independent reader of the project's records.

**How it shows.** Each client has 3 MB of its own rows.

| `budget.node_mib` | clients | slabs, MiB | the process's own memory, MiB |
|--:|--:|--:|--:|
| 128 | 40 | 117 | 474 to 479, in three runs |
| 128 | 80, of which half are refused | 124 | 415 |
| 256 | 80 | 235 | 837 |

The budget holds for the views. We set no limit on the process, so none died. The default budget is a quarter of the machine, which these ratios would just fit.

**Cause.** The budget does not count patches. Making 102 MiB of them allocated 1.3 GB. After a collection the heap had 111 MB, of which 88 were buffers of frames. The rest is garbage, and the collector's room.

**Why it is open.** We built no fix. It takes making a large patch in pieces, or counting its buffers against the budget. We did not try the ledger, a first copy, or the records of clients in line.

**Test.** `TestANodeWithLargeReplicasStaysNearItsBudget`, which is expected to fail.
