# CN1. Every later component of a server-rendered page started from its first rows

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** In Vue, Svelte and Solid, a form that was opened on a live page started from the snapshot's title, as `complete`. Saving it undid a colleague's change.

**Cause.** A component read the snapshot until it was mounted, for as long as its provider had one.

**Fix.** Only a component that hydrates does so. Svelte does not say which do, so there it is those that are made before their outermost provider is mounted.

**Tests.** packages/testing/later-components.test.ts.

**Cost.** None. A Svelte root that is mounted later, with a provider of its own and an old snapshot, still reads that snapshot while it is set up.
