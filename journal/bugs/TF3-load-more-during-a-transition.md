# TF3. In Solid, `loadMore` during a transition stopped the next list

**Found by.** An independent tester of the clients.

**How it showed.** A transition changed the argument of `usePages`, and the former list got a `loadMore` meanwhile. The new list then stayed on its first page.

**Cause.** `loadMore` asked for the source again, and saw the former argument. That displaced the new source, so later calls grew a third, which nothing showed.

**Fix.** The list and `loadMore` read one memo.

**Test.** "loadMore in Solid grows the list that is shown" in packages/testing/former-values.test.ts.

**Cost.** None.
