# DV9. On a full disk, a tab overtook its own queue

**Found by.** An independent tester of the TypeScript client.

**How it showed.** One tab queued "first draft". The disk filled, and a busy second tab failed to store a write. The first tab's "final text" was then saved from memory, and the next visit sent the draft over it.

**Cause.** The note of a queue is in `localStorage`, of which a busy tab has an old copy. The second tab took the note for its own, and cleared it. The first could not read its database, and believed the note against what it knew.

**Fix.** A tentative note has a key of its own, so taking it back clears no other. A leader clears the note only after it has read the queue. A tab that has seen a queue no longer takes the note alone
for proof of its end: it needs the database, or a leader's word. Its new writes wait while it asks.

**Tests.** "a tab does not overtake its own queue because another has cleared the note" in packages/client/test/unread.test.ts.

**Cost.** The commit that ends a queue reads the database. A tab that can read nothing, and whose leader has gone without a word, rejects writes until it can read again.
