# H72. A sorted list over a table with an `inet` key had no second page

**How it showed.** `client.pages(q.host.orderBy("rack").limit(3))` was refused after `loadMore`, because "host.ip is of type inet, which can be tested for equality but has no order in Levada".

**Found by.** A tester of the clients, by reading. The developer who fixed it reproduced it.

**Cause.** A key of any type breaks ties, in Levada's own order. `through` ends a page by testing the key with `<=` among the rows that tie. That test was allowed for text ([Q4](Q4-text-order-ignores-the-columns-collation.md)), but not for the types that have only equality.

**Fix.** The node, the client and `tx.read` allow it for those types too. Any other range of such a column is still refused. A list with no `orderBy` is [H73](H73-unsorted-pages-over-an-inet-key.md).

**Test.** packages/server/test/unordered-key.test.ts.

**Cost.** None.
