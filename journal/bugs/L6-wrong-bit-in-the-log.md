# L6. One wrong bit in the log took all memory at each start

**Found by.** The review of b9051ec.

**How it showed.** The bit was in a record's sequence number.

**Cause.** With its index file, JetStream fills the hole up to that number before it looks at a checksum.

**Fix.** The index is deleted before each start, so JetStream checks every record as it does after a crash.

**Test.** `TestOneWrongBitInTheLogDoesNotStopAStart`.

**Cost.** Each start reads the whole log. Such a bit can still hang a server that is running, but a restart now mends that.
