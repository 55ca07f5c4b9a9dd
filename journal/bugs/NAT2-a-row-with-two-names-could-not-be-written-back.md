# NAT2. A row with a renamed column could not be written back

**Found by.** An independent tester of the native clients.

**How it showed.** `Op.update('issue', {...row.literals, 'title': 'x'})` was rejected for giving one column two values.

**Cause.** Every row had each value under all its names.

**Fix.** A generated query's rows have only the names that it knows. Any other row also carries the value as it was read, which tells the write which name was edited. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** `TestPhoneInDartLivesThroughMigrations`, `TestTheJSONOfAProgramOfUnknownAgeCanBeEditedAndWrittenBack`.

**Cost.** One more field for each renamed column, in rows of queries without `knows`.
