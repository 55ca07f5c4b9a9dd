# FC3. In Go, an upsert's defaults counted in sums and relations

**Found by.** An independent tester of the fix for CN7, before any release had it.

**How it showed.** An upsert of a row that the device lacked added a column's default to a sum, though Postgres had the row with another value.

**Cause.** That fix took a constant default for known in any new row.

**Fix.** It is known only for an insert.

**Tests.** `TestTheDefaultsOfAnUpsertedRowCountInNoAggregate`.

**Cost.** None.
