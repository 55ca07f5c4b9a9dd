# CN1. Every later component of a server-rendered page started from its first rows

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** In Vue, Svelte and Solid, a form that was opened on a live page started from the snapshot's title, as `complete`. Saving it undid a colleague's change.

**Cause.** A component read the snapshot until it was mounted, for as long as its provider had one.

**Fix.** Only a component that hydrates does so. Svelte has no public way to ask, so an outermost provider asks `sibling`, a function of the runtime that every compiled component calls.
Taking every later root for one that does not hydrate would break islands that hydrate late.

**Tests.** packages/testing/later-components.test.ts.

**Cost.** The binding depends on one function that Svelte does not document. Should that go, every root counts as hydrating again, and the test fails.
