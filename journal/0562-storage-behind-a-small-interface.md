# 562. Storage behind a small interface

**The problem.** The client could keep data only in IndexedDB, so in React Native it would keep nothing, not even pending writes.

| what an app implements | verdict |
|---|---|
| The client's own storage interface: load a group, commit a patch, add a write | Not built. Every driver would repeat the log, its compaction, the checks for damage and the fencing of an old leader, which are the hard parts. |
| Get and set, as AsyncStorage has | Not built. A patch, its position and the writes that it settles must be stored together, or a crash can repeat a write. |
| Transactions over three ordered stores of JSON values | **Chosen** (b5ea48b). |

The SQLite driver is 100 lines and 0.7 KB gzipped. It asks the app for one function that runs a statement, because React Native's drivers agree on little else. It keeps the log of patches, and not a table
for each synced table: queries run on the replica in memory, so SQL would only slow the load. With 50,000 rows, on a busy shared machine, the file had 6.4 MB and loaded in a median of 224 ms.

One suite runs on IndexedDB in Chromium and Firefox, and on a real SQLite in a process that is killed for each reload, also in the middle of writes and with a full disk. SQLite may roll back by
itself when the disk is full, after which the next statement would commit alone. So the driver runs no statement after one has failed.

**A wrong guess.** Passing that suite in Node was taken to mean that the client would run in React Native. It would not have loaded: Hermes had no `TextDecoder` before React Native 0.85, and we made
one when the module was imported. There is now a fallback, and a test that runs the client with only the globals of version 0.74 (2017f4e). It still has not run on a phone.

This entry was written after the change, from its code and tests. The figures are from then.
