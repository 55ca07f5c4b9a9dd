# NAT5. Widening a column crashed phone apps, and then each launch

**Found by.** An independent tester of the native clients.

**How it showed.** During `ALTER points TYPE bigint`, rows came without `points`, and its getter threw. Those rows were stored, so each launch threw again before it could sync.

**Cause.** A class took it for granted that a `NOT NULL` column is in every row.

**Fix.** The core gives a class no row that lacks a column, or has a NULL or a value of another type that the getter would fail on. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** `TestPhoneInDartLivesThroughMigrations`, `TestARowIsGivenWithAllThatItsProgramKnowsOrNotAtAll`.

**Cost.** As NAT13.
