# GB2. A transition stopped the lists in early Solid

**Found by.** An independent tester of the bindings. `21c69ec5` has it too.

**How it showed.** On Solid 1.8.0 to 1.9.11, a transition led to a page with a query and a resource. When that page's rows arrived, the binding threw a `TypeError`. Lists that were already shown stopped updating, while they said `complete` and `online`.

**Cause.** In those versions, a memo that is made in a pending transition has no value outside it. The client reports outside, so `useSource` read `undefined` as its source, and the throw ended Solid's queue of updates.

**Fix.** `useSource` falls back on the source that its memo last computed. The tester's script then passed on 1.8.0, 1.8.23, 1.9.0, 1.9.5, 1.9.10, 1.9.11 and 1.9.21. Requiring 1.9.12 would have broken apps that follow the manual. An app's own memos still have that fault of Solid's, with any signal.

**Test.** packages/testing/solid-transition.test.ts. The repository has no such early Solid, so the test takes the statement that mends this out of the installed one.

**Cost.** One variable for each source.
