# H42. "Load more" did nothing for 6 s on a server-rendered list

**How it showed.** A user came back to an endless list by a navigation that brought a new snapshot. `loadMore` then had no visible effect for up to 6 s, with no fault at all.

**Found by.** A tester of the fix of [H16](H16-a-page-went-back-behind-its-snapshot.md), which caused it.

**Cause.** That fix kept the snapshot while the client was at an earlier version. An idle client is, after any commit elsewhere. The further pages came from its own rows, so no patch moved it on.

**Fix.** The fix of H16 is undone.

**Test.** "a list loads more at once ..." in packages/client/test/snapshot.test.ts.

**Cost.** H16 was open again, until it was fixed in another way.
