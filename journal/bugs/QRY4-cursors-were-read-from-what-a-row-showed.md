# QRY4. Pages missed or repeated rows

**Found by.** Independent testers of queries, of devices (as DEV6) and of the native core (as NAT12). The long values are QRY5.

**How it showed.** A list by `owner.name` ended after its first page, or repeated it, if the owner's relation also used a guarded column. A `next` was refused if a value was over 8 KiB, or if a relation had the name of a column of the order.

**Cause.** A cursor was read back from the row's JSON. But the order reads its related row by a lookup of its own, which may find a row that the relation does not show.

**Fix.** A row of a root list carries its rank, and `replica.Row.Cursor` makes every cursor from that. A value that is too long is replaced by a place soon after it, and the page is then read as far as that place, so no row falls between two pages ([3181](../3181-where-a-page-ends.md)).
TypeScript's pages now read their cursor from a relation with nothing but the order's needs, and `after(row)` throws where it took an empty relation for NULL.

**Tests.** `TestPlainPagesNeitherMissNorRepeatARowWhateverItsValuesAndRelations`, `TestPagesNeitherMissNorRepeatARow`.

**Cost.** A page that ends at a long value is read twice, and goes past its limit if further rows begin with the same 1,300 bytes.
