# NAT24. Dart and Kotlin copied an array without its lower bound

**Found by.** An independent tester of the native clients.

**How it showed.** `[0:2]={8,6,4}` was copied as `{8,6,4}`. The limits had admitted it.

**Cause.** The decoded list had nowhere to keep the bound.

**Fix.** A list that was read remembers it, and is written with it. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** The column `hours` of `TestPhoneInDartLivesThroughMigrations` and its twin for Kotlin.

**Cost.** None. A list that the app builds anew starts at 1, as in Go.
