# U50. A user with any Postgres role could fill a tailer's memory

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A logical message of up to 1 GB whose prefix named the epoch was read whole, as a backfill's is. It changed no row.

**Cause.** The epoch's id was the only proof that the message was Levada's, and every client is told that id.

**Fix.** It is read whole only in a transaction that has changed `levada.fill`, which is also when the decoder believes it. A secret in the prefix lost: during an upgrade, an older tailer would have passed over every backfill.

**Test.** `TestAForgedBackfillThatNamesTheEpochIsNotReadWhole`.

**Cost.** None.
