# H141. A navigation with a snapshot could turn all of a tab's queries partial for a moment

**How it showed.** With one healthy node, a slow device and rows that changed 100 times a second, 6 and 25 of 150 navigations made an unrelated query `partial` for up to 135 ms, and showed its Suspense fallback.

**Found by.** A tester of the clients' fixes. The fix of [H16](H16-a-page-went-back-behind-its-snapshot.md) caused it, and was never released.

**Cause.** Any patch that was shown after the snapshot, and was older than it, counted as proof that the node was behind. But it may have been made before the snapshot.

**Fix.** Only the answer to a probe is proof, and only against the floor that held when the probe was sent. Each probe has its own handle, so an earlier answer is not taken for it. Until then the tab keeps the verdicts that it has shown, and withholds new ones.

**Tests.** "a patch that was on its way when a snapshot came" in packages/client/test/floor.test.ts. The test after it shows that a node which is behind is still found out.

**Cost.** If the node is behind, a query that was complete before the snapshot stays so until a probe is answered: 100 ms and a round trip, or a few round trips on a slow link. Each probe replaces the last, so a node that takes over 5 s for each is not found out.
