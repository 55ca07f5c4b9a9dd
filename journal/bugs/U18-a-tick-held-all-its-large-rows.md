# U18. A small update of many large rows took three times their size in memory

**Found by.** The review of b9051ec.

**How it showed.** Setting a flag in 1,000 rows of 1 MiB took a node to 3 GB.

**Cause.** A tick was bounded by the bytes of its ops, and an op that leaves a large value alone, or deletes its row, is a few bytes.

**Fix.** A tick ends once it has read 32 MiB of old rows, also inside a transaction, and hands the rest back to the follower.

**Test.** `TestATickEndsOnceItHasChangedManyBytesOfRows`. `TestASmallUpdateOfManyLargeRowsArrivesWhole` has a whole node apply the rest.

**Cost.** None.
