# NAT8. An older app could not save a time that it had just read

**Found by.** An independent tester of the native clients.

**How it showed.** After `timestamp` became `timestamptz`, saving a row's fields was rejected as `bad_write`. After other changes of type, the value was rounded or respelled.

**Cause.** A generated operation labels every value with the type of its day, also one that was read since.

**Fix.** A value that is what the app reads in that row gets the replica's own literal and type. So does one from another row, if a node could not convert it. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** `TestAValueOfAnotherTypeIsReadExactlyAndWrittenBackAsItWas`, `TestOnlyAValueThatWasReadGetsTheReplicasType`.

**Cost.** A write with a value that a node would refuse reads the table once.
