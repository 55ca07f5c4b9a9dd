# 1591. A transaction waits for its turn

## The problem

A tab that stops inside an IndexedDB transaction holds up the others. Since [906](906-a-leader-that-sleeps.md) those took their storage for failed after 15 s, and stayed in memory until a reload.
A busy machine looks the same, so four runs of [the soak](1560-the-first-whole-soak.md) lost their storage with nothing wrong ([SK1](bugs/SK1-the-labs-tabs-waited-for-its-other-guests.md)). A tab with a queue rejected new writes.

## The options

| option | verdict |
|---|---|
| A heartbeat from the slow transaction | Built for [N16](bugs/N16-a-tab-gave-up-storage-behind-a-slow-one.md). A tab that gets no processor sends none. |
| Go on in memory, and return when the database is free | Not built. Writes in between are still not kept, and two queues would have to be merged. |
| Transactions that never need their page | Not built. Tabs of earlier releases would not keep up their guard. |
| Wait | Chosen. Storage has failed only when the browser says so. |

The timer, its heartbeat and the list of held databases are deleted.

## The cost

Behind a leader that a debugger holds inside a transaction, the tab in view now syncs again after 60 s, when Chromium aborts that transaction. It took 24 s, but in memory. Both tabs now keep their storage.
We did not measure Firefox or Safari. A browser that never aborts holds the others until the stopped tab goes on or is closed.

The former test demanded rows within 60 s, which only giving up can meet. Its successor has the same fault, and demands the same rows and outcomes while the leader is still held, and also that each write is stored.

Opening a database still fails after 10 s, since a browser that hangs there gives no error.
