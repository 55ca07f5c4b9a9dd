# H142. A prefetched list that hydrated late was still emptied in two cases (narrowed)

**How it showed.** As in [H43](H43-a-late-list-is-emptied.md), a list went from 20 rows to none and back, and typed text was lost. It took either a component that mounted just after hydration and read the same query, or a Svelte root that was not the page's first.

**Found by.** A tester of the clients' fixes. It is no regression.

**Cause.** The later component has the client's rows, and marked the query as gone live for all components. And the Svelte binding takes only what comes before the page's first mount for hydration.

**Fix, of the first case.** A component that has hydrated keeps its rows until it has better ones itself. The later component still has the client's rows, which may be none for a round trip.

**What is left, and why.** Further Svelte roots. Svelte has no public way to ask whether it is hydrating. To guess it from a provider that has not mounted yet would take navigations for hydration too, and those would bring back deleted rows, which is [C9](C9-snapshot-brought-back-old-rows.md). That was not built. An option by which the app says so would mend it.

**Tests.** packages/client/test/hydrate.test.ts. packages/testing/h142.known.ts shows what is left.

**Cost.** None.
