# H20. A first visit on a full disk rejected every write

**How it showed.** In Chromium, with the disk really full and no database yet, every write was rejected as `storage`, though nothing had ever been queued.

**Found by.** A tester of the fixes to the client's storage.

**Cause.** [The fix for C80](C80-a-cleared-note-was-taken-for-no-queue.md) assumed a queue unless `indexedDB.databases()` said that there was no database. On a full disk that call fails too.

**Fix.** If the list cannot be had, the page asks `navigator.storage.estimate()` whether the site's IndexedDB takes any room. It assumes a queue only if so.

**Test.** "that can neither make nor list a database" and "that cannot list their database find it by the room that it takes" in packages/client/test/tabs.test.ts. We also ran Chromium on a full tmpfs.

**Cost.** Only Chromium gives that figure. Elsewhere, a page whose note was cleared, and whose IndexedDB neither opens nor lists, writes ahead of a queue, as it did before that fix. This is part of C80, which is open.
