# Where a page ends

Pages neither miss nor repeat a row if each ends exactly where the next begins. [That failed](bugs/QRY4-cursors-were-read-from-what-a-row-showed.md) by HTTP and in the native core,
where each made a cursor from the JSON of a page's last row.

A row of a root list now keeps the rows from which its rank was read, and one function makes its cursor. It keeps references, since a copy of the values would repeat a long name for each row.

## A value that is too long for a query

A value in a query may have 8 KiB, because it is compared with every row that a view reads.

| option | |
|---|---|
| Let a cursor name its row by the key | The row may have moved or gone, and the page would then begin somewhere else. |
| Begin the next page before the value, and drop the rows already seen | That needs the whole value too, and the page may come out empty. |
| End the page at an earlier row | There may be none, and a caller takes a short page for the last. |
| **End the page at a short place after the row** | The page is read again with `through` and no limit, as TypeScript's pages are. It is longer only if further rows begin alike. |

The place is the nearest of a few short values that sorts after the row, by the order's own sort keys, so no rule about collation is written twice.
For a type that cannot be shortened, the cursor stops at the columns before it. If it is the first, the page ends at an earlier row.
