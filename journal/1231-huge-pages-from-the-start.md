# 1231. Slabs get huge pages from the start

**The problem.** A read from a random place takes 385 ns in small pages, and 176 in huge ones ([1110](1110-the-full-slice-under-a-profiler.md)). Slabs began in small pages, and the node had the kernel copy them into huge ones later.
That took 74 ms a second for 37 s after the clients had arrived. Page faults wait meanwhile, so it paused whenever the engine had a backlog ([1001](1001-the-collector.md)).

So **a node that was short of cores never got them.** In a slice whose cores other programs shared, none of 645 MB of slabs was in a huge page, 50 s after the last client had loaded.

**Now an arena asks for huge pages when it is mapped.** A goroutine brings in each page shortly before it is needed, since clearing one can take 10 ms in a virtual machine. The first 2 MiB stay small, for processes with few rows.

The kernel would fill a huge page again after a slab had given its part back. So a page is advised against being huge for as long as it has such a hole.

Go's heap is still copied, since its runtime maps that. 1001 had tried huge slabs only together with a heap in small pages, which lost.

| the full slice, on a **busy, shared machine** | before (1110) | after |
|---|--:|--:|
| memory that has to be copied | 1,150 MB | 500 MB |
| time for huge pages, in a profile | 74 ms a second | 7 ms a second, over 125 s that began 20 s after the last first load |

The two profiles cover different spans, so they overstate the gain. **Whole runs on a quiet machine showed no gain in clients a core** ([1230](1230-the-echoes-of-a-hot-row.md)), and about 7 MB more memory.
We keep it for the nodes that are never calm, but did not measure it there by itself.
