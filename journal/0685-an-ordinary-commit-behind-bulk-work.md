# 685. An ordinary commit behind bulk work

**The problem.** A commit that reaches 512 views or clients is *bulk work*. Its repairs and patches stand in a line that ordinary commits may pass ([590](0590-three-more-unseen-workloads.md)). A client whose views it misses should then wait at most 100 ms, and
waited up to 2 s and more. A log of the queue during Murmurwell's and Longview's large changes, and reading the code, showed three ways in which the line still held others up.

1. **A client with one view in the line could not be sent anything,** even if that view's repair would change nothing. A patch needs a version that all of a client's views have reached.
2. **There was only one line.** On these apps an ordinary like or vote often reaches thousands of clients, so it is bulk work too, and it waited for the end of the large change.
3. **A view that was several commits behind went to the back of the line for each,** and its clients were sent a patch each time. So a node that had fallen behind did no less work for each commit, and stayed behind.

## What we changed

- A repair leaves the line when an ordinary commit waits for it, as in priority inheritance. What it finds is still sent as bulk work, or one hurried view of a hot row would make 6,000 patches urgent.
- Each tick's bulk work starts a line of its own, and the lines share the cores. We also doubled how far a line is spread, since a small repair takes two or three times its price when its view is not in the processor's cache.
- A view that is behind takes all its ticks in one go.

`internal/hub/large_test.go` has a test for each, on one simulated core with 5,000 clients in the line. The ordinary commit's wait fell from 89 or 149 ms to 0.05. Five commits in a row now make 5,000 patches, where they made 22,318.

**What we tried first** was a new line for every moment at which tasks were queued. Then the patches for a hot row came between its repairs, and most groups were looked at twice: once in vain, and once when their own view was ready.

## What real clients got

These are alternating runs of 100 s with TLS, each workload on an otherwise idle 8-core VM, with the node on 3 cores. "After" has [684](0684-from-a-changed-row-back-to-a-list.md) and the first two changes above, but not the third. Waits are in ms.

| | | commit to client, p99 | a large change, to its last client | a client that it does not touch, longest | cores | updates that never came |
|---|---|--:|--:|--:|--:|--:|
| bound | | 250 | 1,000 | 100 | | 0 |
| Murmurwell | [before](runs/large-before-murmurwell-1.json) | 4,467 | 16,052 | 7,646 | 2.04 | 23 |
| | [after](runs/large-after-murmurwell-1.json) | 1,093 | 1,320 | 1,932 | 1.53 | 0 |
| | [before](runs/large-before-murmurwell-2.json) | 1,272 | 2,387 | 2,301 | 1.71 | 0 |
| | [after](runs/large-after-murmurwell-2.json) | 981 | 2,363 | 1,490 | 1.75 | 0 |
| Longview | [before](runs/large-before-longview-1.json) | 622 | 2,141 | 1,917 | 1.65 | 0 |
| | [after](runs/large-after-longview-1.json) | 386 | 1,303 | 1,113 | 1.59 | 0 |
| | [before](runs/large-before-longview-2.json) | 440 | 2,036 | 1,297 | 1.63 | 0 |
| | [after](runs/large-after-longview-2.json) | 193 | 746 | 145 | 0.87 | 0 |
| Silverfold | [after](runs/large-after-silverfold-1.json) | 501 | 3,225 | 98 | 1.15 | 0 |

Each pair is better after than before, but **the bounds are still missed.** The hosts' speed also changed between runs: nothing here explains Longview's 0.87 cores, so that run had a faster host, and its figures show what the host does as much as what we did.
Silverfold's run is long enough to include the sharing of its folder, which a run of 60 s is not, and we have no such run from before.

## What is left

- **Garbage collection.** Between collections, Murmurwell's p99 for one second was mostly under 200 ms. Each collection took over a second, about every eighth second, and nearly every longer wait fell in one. The collector takes a quarter of the cores
  and slows down the rest, and the node then cannot keep up with two or three commits a second that each reach 4,000 views. No order of tasks helps with that.
- When bulk work is that far overdue, ordinary commits queue with it, and the next tick waits too. Spreading it further would put it behind a storm of arrivals, so we did not.
- On Longview an ordinary commit reaches 5,000 clients, and takes 40 to 100 ms for that alone. The longest wait of any bystander is therefore over 100 ms even with no large change.
