# FZ2. A staging node that had strayed closed production's tables

**Found by.** An independent tester of the fixes. The fix of [TS2](TS2-an-undone-restore-brought-back-the-rules.md) had caused it.

**How it showed.** A staging copy had a later read rule. Its node was started with production's URL, and restarted before it had a new copy. Production's table was closed until `levada apply`.

**Cause.** The folder's note got the new address as soon as the node had reached it. The next start took the folder's schema, which was still staging's, for one from that address.

**Fix** (internal/node/address.go). The file `moved` exists from just before the note gets another address until the node has caught up. Meanwhile the folder's schema counts as from elsewhere.

**Test.** `TestAStagingFolderThatStraysToTheOriginalClosesNothing`.

**Cost.** One flush when a node's address for Postgres changes.

**What failed.** A file with the address at which the node last caught up caused [GA1](GA1-a-node-that-came-back-from-staging.md), and had the gap [GA2](GA2-an-emptied-file-hid-the-address.md).
