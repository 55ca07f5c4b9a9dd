# NAT13. A form erased a column that was being widened

**Found by.** An independent tester of the native clients.

**How it showed.** While a nullable `budget` was backfilled, a Dart app's `complete` result read it as null. The app saved its form, and the 500 was gone.

**Cause.** A getter gave null both for NULL and for a column that the row lacked, and the core did not know which columns a class reads.

**Fix.** A generated query says what it knows, and is `migrating` while the replica lacks any of that. A nullable column that a row may rightly lack, by a rule or a pending insert, is read as a `Value`, which is null if the row lacks it. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** `TestPhoneInDartLivesThroughMigrations`, its twins for Kotlin and Go, and `TestAnAnswerThatLacksAKnownColumnHasNoRowsAndIsNeverComplete`.

**Cost.** The list is empty during a backfill, and for good once one of its class's columns is dropped.
