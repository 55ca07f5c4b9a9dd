# FZ2. A staging node that had strayed closed production's tables

**Found by.** An independent tester of the fixes. The fix of [TS2](TS2-an-undone-restore-brought-back-the-rules.md) had caused it.

**How it showed.** A staging copy had a later read rule. Its node was started with production's URL, and restarted before it had a new copy. Production's table was closed until `levada apply`.

**Cause.** The folder's note got the new address as soon as the node had reached it. The next start took the folder's schema, which was still staging's, for one from that address.

**Fix** (internal/node/followed.go). Another file, `followed`, gets the address only once the node has caught up there. A folder that lacks the file starts with its note's address.

**Test.** `TestAStagingFolderThatStraysToTheOriginalClosesNothing`.

**Cost.** One more small file in the data folder.
