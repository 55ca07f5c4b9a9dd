# H43. A prefetched list that hydrates late was empty for a moment

**How it shows.** On a first visit, a list that hydrates after the client has connected goes from 20 rows to none and back, and what the user has typed into its rows is lost. It takes any commit since the prefetch.

**Found by.** A tester of the fix of [H17](H17-a-first-visit-emptied-prefetched-lists.md).

**Cause.** A client that is at a later version than the snapshot shows its own rows, as docs/server-rendering.md says. It has not yet asked for this query, so it has none.

**Fix.** A component that hydrates says so to its source. Its rows are on the page already, so keeping them takes nothing back. They stay, as `partial`, until the node has answered or the user writes.
A component that is mounted later still has only the client's rows, as [C9](C9-snapshot-brought-back-old-rows.md) requires.
React, Vue and Solid each show whether a component is hydrating. Svelte does not, but hydrates in one pass, so there it is whatever comes before the first mount. That misses further roots: [H142](H142-a-late-list-was-still-emptied.md).

**What lost.** Keeping the snapshot for every component would bring back rows that the page has shown as deleted. Opening all of a snapshot's queries with its provider would not help in a second tab, whose client is past the snapshot from the start.

**Tests.** packages/client/test/hydrate.test.ts, and "a list that hydrates after its client has connected is never empty" in packages/testing/frameworks.test.ts, for each framework.

**Cost.** For a round trip, such a list has the server's rows beside later ones, as its HTML did. With a pending write it has the client's rows at once, which may be none.
