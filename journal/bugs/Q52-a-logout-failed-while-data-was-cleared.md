# Q52. A logout could fail while the browser cleared the site's data

**Found by.** A run of the project's own tests.

**How it showed.** Once, on a loaded machine, "a logout ends a tab that has lost its database" failed in Chromium: `logout` threw "AbortError: The connection was closed."

**Cause.** By reading, since it did not show again: the only step of a logout that can throw is the deletion of the database, and the browser was still closing its storage.

**Fix.** A deletion that fails is made once more.

**Test.** `packages/client/test/wipe.test.ts`, with a stand-in for IndexedDB, since a browser cannot be made to abort at that moment.

**Cost.** None.
