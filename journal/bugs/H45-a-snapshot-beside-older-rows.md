# H45. One page showed a row as new and as old

**How it showed.** While the browser's node was behind the snapshot, a prefetched list had a row's new value, and a query that was not prefetched had its old one. Both were `complete`.

**Found by.** A tester of the fix of [H16](H16-a-page-went-back-behind-its-snapshot.md), which caused it.

**Cause.** That fix made only prefetched queries wait for the snapshot's version.

**Fix.** The fix of H16 is undone, so a complete answer replaces the snapshot at once. The tester's second case, in which a write takes the list back to older rows, is a part of H16.

**Test.** That of [H42](H42-load-more-waited-behind-a-snapshot.md) fails if a snapshot is kept over a complete answer.

**Cost.** H16 was open again, until it was fixed in another way.
