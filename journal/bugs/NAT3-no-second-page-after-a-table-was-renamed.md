# NAT3. An older app got no second page after its table was renamed

**Found by.** An independent tester of the native clients.

**How it showed.** `Queries.issues(after: last)` failed with `bad_request`.

**Cause.** `declare.PageOf` looked only for the table's present name.

**Fix.** It takes former names of the table and of its key. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** The command `page` of `TestPhoneInDartLivesThroughMigrations`.

**Cost.** None.
