# CN9. A long value at a page's end got the list refused

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** With a title of 9 KB in the sixth row, a list in pages of three became `refused`, and lost its second page.

**Cause.** The whole value became the cursor, and a node takes 8 KiB.

**Fix.** Pages can meet at any place in the order. So a long text, bytea or numeric is cut, to a value just past its row, and for a long value of another type the page ends at an earlier row. A list starts again if a migration gets a cursor refused that a node had accepted.

**Tests.** "a list reads on past pages whose every row is ordered by a very long number", "a list reads on past values that are too long for a cursor" and "a list starts again if a migration takes its cursor's label" in packages/client/test/pages.test.ts.

**Cost.** Rows that share their first 1,300 characters come in one page. So do numbers that share 900 digits, or have more before their point.
