# N34. A node took several times its budget for views

**Found by.** An independent reader of the project's records.

**How it showed.** Each client has 3 MB of its own rows.

| `budget.node_mib` | clients | slabs, MiB | the process's own memory, MiB |
|--:|--:|--:|--:|
| 128 | 40 | 117 | 474 to 479, in three runs |
| 128 | 80, of which half are refused | 124 | 415 |
| 256 | 80 | 235 | 837 |

The budget holds for the views. We set no limit on the process, so none died. The default budget is a quarter of the machine, which these ratios would just fit.

**Cause.** The heap had each patch three times. A step paused while it copied rows, so all 40 grew a buffer at once, which allocated 518 MB. Each then made a frame in a second buffer, and the socket copied that to a third, of 4 MiB. Pools kept all of those, 285 MB, and the collector allowed as much garbage again.

**Fix.** A step lists its rows while it may pause, and copies them only after its last pause, into buffers that it takes just then. So those grow with the cores, and not with the clients. A socket's frames of over 256 KiB lie outside the heap, and are given back once written.

| 40 clients, 128 MiB, two cores | before | after |
|---|--:|--:|
| the process's own memory at its peak, MiB | 476 to 503 | 278 to 307 |
| once all have loaded | 476 to 503 | 225 to 241 |

Patches that clients have yet to read have a bound of their own. docs/sizing.md left that out, and also a large transaction: an update of 2 million narrow rows peaked at 531 MiB, on a node with its own log and tailer. An independent tester saw 901 MiB for 6 million. The manual now has both. We did not trace that memory, or show that it stops growing.

**Cost.** A mapping and its page faults for each large frame, and one more copy of a patch without a pause. We timed neither. We did not try the ledger, a first copy, or the records of clients in line.

**Tests.** `TestLargeFramesWaitOutsideTheHeap`, and `TestANodeWithLargeReplicasStaysNearItsBudget`. That keeps its limit, and fixes only the node's cores, at two. In 15 runs, five at a time, the node took 228 to 239 of the 256 MiB allowed.
