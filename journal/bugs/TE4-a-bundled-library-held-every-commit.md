# TE4. A bundled library's background work holds every commit (open)

**Found by.** An independent tester of clients and connectors.

**How it showed.** In a Next.js route, a mutator called Segment's `track()`. Ten likes of one post took 25 s, and 0.5 s with that package outside the bundle.

**Cause.** Only a package's work [is excused](FK4-a-library-held-every-commit.md), and only a folder under `node_modules` shows a package. In a bundle, all work is the app's.

**Why it stays open.** Without that folder, nothing tells [TC1's two histories](TC1-unawaited-work-was-missed.md) apart. We weighed three designs that need no file names.

- Excuse any code that has once been waited for in vain. The app's own helper that uses `tx` only sometimes would then be left out of a saved write, which trades a delay for a loss.
- Excuse nothing. That ends TC1's remainder, and gives this delay to every backend. It was built, and undone as FK4.
- Wait without locks, by rolling back, and run again if nothing has used `tx`. The library would then report each event twice, and the second run's work may differ.

**Test.** packages/server/test/te4.known.ts, which is expected to fail.
