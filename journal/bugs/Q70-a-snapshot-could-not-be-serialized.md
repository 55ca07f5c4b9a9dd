# Q70. A snapshot with a JSON `null` could not be serialized

**Found by.** A tester of an earlier fix.

**How it showed.** If a prefetched row had a JSON `null`, or a number such as `19.90`, as a column's whole value, `devalue` threw "Cannot stringify POJOs with symbolic keys". SvelteKit, Nuxt and our own examples
send a page's data with `devalue`, so one such row would fail the page.

**Cause.** The fix of [Q50](Q50-a-copy-of-a-row-is-respelled.md) gives such a row a field whose name is a symbol, and `prefetch` returned the client's own rows.

**Fix.** `prefetch` returns a `structuredClone`, which has no symbols. The server then renders the same values that the browser gets.

**Test.** "a snapshot has no symbols" in `packages/server/test/prefetch.test.ts`.

**Cost.** One copy of each snapshot. An app that gives other rows to such a serializer must clone them too.
