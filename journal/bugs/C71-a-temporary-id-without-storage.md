# C71. A page without storage saved an earlier page's temporary id as a number (narrowed)

**How it showed.** An app kept a temporary id, as in its URL, and was reloaded without IndexedDB or with `storage: "memory"`. A write that used the id was saved with those 16 digits.

**Found by.** The developer who fixed [C41](C41-a-forgotten-id-after-a-reload.md).

**Cause.** The spans of the ids that were given out were kept only in the client's storage.

**Fix.** Each page also keeps them in `sessionStorage`, which a tab has to itself and keeps across reloads. The write is then rejected as `missing_id`.

**Test.** "without storage know an earlier page's temporary id" in packages/client/test/tabs.test.ts.

**Cost.** One key in `sessionStorage`, which is rewritten when ids are given out. With P60 and C80, the bundle has grown to 46.2 KB.

**What lost.** `localStorage` would cover other tabs too. But an app that asks for memory expects nothing to outlive the tab, and tabs would overwrite each other's spans.

**What is left, and why it stays open.** An id that the app carries to another tab without storage, or to another run outside a browser. Nothing of the client's travels with it but its digits, and
[those have no room for a check](C41-a-forgotten-id-after-a-reload.md). Postgres cannot know it either, since the insert may never have been sent. To reject all numbers of that form would refuse ordinary ones, such as a card's.
packages/client/test/c71.known.ts shows this.
