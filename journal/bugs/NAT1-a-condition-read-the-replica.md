# NAT1. In Go, Dart and Kotlin, a condition took values that the app had not seen

**Found by.** An independent tester of the native clients.

**How it showed.** Two apps each added 1 to a counter on a condition. 233 additions were saved, and the counter was 172.

**Cause.** The core read the values from its replica, which had applied patches that the app had yet to get. It also labelled them with the write's own types, and a second `ifUnchanged` replaced the first in Dart and Kotlin.

**Fix.** A condition takes the last result that the app was handed, with the app's writes since. Its values keep the types in which they were read ([3120](../3120-a-condition-names-what-it-was-made-on.md)).

**Tests.** `TestAConditionGoesByWhatTheAppWasHanded`, `TestNoEditReplacesOneThatItsMakerHadNotSeen`, `TestAConditionKeepsTheTypeInWhichItsValueWasRead`, and `makesConditionsOnWhatItWasGiven` in Dart and Kotlin.

**Cost.** One more call to the core for each result in Dart and Kotlin. The client keeps the last results of closed queries, up to 50,000 rows, and 1 MiB of settled writes.
