# C80. A page took a cleared note for an empty queue (narrowed)

**How it showed.** Writes were queued in IndexedDB, and the app called `localStorage.clear()`. At the next load IndexedDB did not open, and the page saved its own writes. The load after that sent the older ones, which undid them.

**Found by.** The second attack on [the fix for C40](C40-a-page-without-storage-writes-ahead.md).

**Cause.** A missing note was read as "nothing is queued" if there was room for one, so that a device on which no database could be made would still write.

**Fix.** A missing note now says nothing, and the page assumes a queue, as a worker always did. The device without a database is told apart by asking the browser: if `open` fails and `indexedDB.databases()`
does not list the name, the note is set to "nothing is queued".

**Test.** "that cannot open their database assume a queue if localStorage has been cleared" and "that cannot make their first database write from memory" in packages/client/test/tabs.test.ts.

**Cost.** A page with no note, whose database exists and does not open, rejects writes as `storage` even if none is queued. At first so did a first visit on a full disk, which was [H20](H20-a-first-visit-on-a-full-disk.md).

**What is left, and why it stays open.** IndexedDB may be missing or forbidden altogether, which is ordinary in some browsers and frames. Such a page must write. It sees just the same if IndexedDB was switched off with writes in it,
and the note was cleared as well. Once that page has saved a write and IndexedDB is back, the older writes can only be applied out of order or be dropped. Dropping them would certainly lose work that was done offline,
and most of it conflicts with nothing. packages/client/test/c80.known.ts shows this case.

**Since then.** What was left is a stated limit: see [905](../0905-a-queue-has-one-home.md). The test is now in packages/client/test/chromium.test.ts.
