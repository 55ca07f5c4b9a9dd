# 1022. Smaller views, and routes outside Go's heap

**The problem.** Once rows and sets were in slabs, the registry was the largest part of Go's heap. A Tallyboard client has 20 views, of 416 bytes each, and nearly all are current and do nothing.

**What we built.**

- A view's task, hits and pinned tick are an *activity*, which it borrows while it has work. Views at rest all point to one shared activity that says "current", so reading needs no test. A check under `invariants` shows that nobody writes to it.
- One subscriber is stored in the view, and a list is made only for a second. Older results are likewise apart. The key's shape, and the registry, are found through the plan.
- The map from a key's hash to a view is now an array of list heads that grows by linear hashing, one list at a time.
- The index's buckets are blocks in slabs.

| MB of Go's heap; Tallyboard at scale 0.1, 3,000 clients, 60,000 views | before | after |
|---|--:|--:|
| views (416 and 224 bytes) | 22.5 | 14.9 |
| lists of subscribers | 2.6 | 7.2 |
| the table of views | 1.6 | 1.9 |
| buckets | 11.3 | 1.2, and about 8 in slabs |
| the owners of routes | 3.2 | 2.3 |
| **KB for each client** | **13.7** | **9.2** |

These are from sampled heap profiles, so each is good to about a megabyte. "After" also has the common views that a subscription both watches and shares. We take those for most of the growth in subscribers, but did not check.
**The new table of views saved nothing** that the profile can show. It does spare the lock a map's growth.

**Not built: views as records in a slab,** which [980](0980-the-flat-engines-interface.md) planned at 96 bytes. That would save about 3 KB more for each client. But the hub, the waiters, the index and six of the registry's own lists keep pointers to views that may have ended,
and rely on the collector for that. Each would need a number and a generation, and a mistake would give one view another's hits or subscribers.
