# H41. An app's own filter was taken for the end of a page

**How it showed.** In a list sorted by `rack`, the filter `rack is not 1 or ip <= '10.0.0.8'` on an `inet` key was answered by the key's text, so it had 10.0.0.10. So was `tx.read`.
It came with the fix of [H72](H72-pages-over-an-inet-key.md). Text keys had had the same hole since [Q4](Q4-text-order-ignores-the-columns-collation.md).

**Found by.** A tester of the fix of H72.

**Cause.** The end of a page is `rack <= x and (rack is not x or ip <= y)`, and it was recognised by its second half alone.

**Fix.** The node, the client and `tx.read` ask for the whole shape: among the parts that the query's condition joins by `and`, from the first column of the order on, with one value in both places.
A node gets those values as two params, so it compares them when it binds the query.

**What is left.** A filter that an app writes in exactly that shape is the same query as `through`, and has its meaning. docs/queries.md says so. Telling them apart needs a field in the protocol, as [H73](H73-unsorted-pages-over-an-inet-key.md) does.

**Tests.** packages/server/test/unordered-key.test.ts, and `TestTextWhoseOrderIsRefusedIsStillTestedGroupedAndPagedThrough`.

**Cost.** None.

What is left is a known bug, which packages/server/test/h41.known.ts shows.
