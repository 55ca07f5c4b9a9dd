# 1591. A transaction waits for its turn (undone)

## The problem

A tab that stops inside an IndexedDB transaction holds up the others. Since [906](0906-a-leader-that-sleeps.md) those took their storage for failed after 15 s, and stayed in memory until a reload.
A busy machine looks the same, so four runs of [the soak](1560-the-first-whole-soak.md) lost their storage with nothing wrong ([SK1](bugs/SK1-the-labs-tabs-waited-for-its-other-guests.md)). A tab with a queue rejected new writes.

## The options

| option | verdict |
|---|---|
| A heartbeat from the slow transaction | Built for [N16](bugs/N16-a-tab-gave-up-storage-behind-a-slow-one.md). A tab that gets no processor sends none. |
| Go on in memory, and return when the database is free | Not built. Writes in between are still not kept, and two queues would have to be merged. |
| Transactions that never need their page | Not built. Tabs of earlier releases would not keep up their guard. |
| Wait | Built, and undone. Storage has failed only when the browser says so. |

## What waiting gained

The commit "Wait for another tab's transaction, and never take its length for a failure of storage" deleted the timer, its heartbeat and the list of held databases.
The four failed runs of the soak then passed, once each, and so did `guests:kill-node` on Tallyboard. They shared four cores with other tests.

## Why it was undone

Behind a leader that a debugger holds inside a transaction, the tab in view synced again after 60 s, when Chromium aborts that transaction. With the timer it takes 24 s, in memory.
We did not measure Firefox or Safari, and a browser that never aborts would hold the others for good. The manual promises seconds, and a test holds the client to that. So waiting weakens a promise.

What is left to try is the table's second or third row.
