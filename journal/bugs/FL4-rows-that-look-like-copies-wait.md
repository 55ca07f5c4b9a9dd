# FL4. Rows that look like copies each wait a round trip

**Found by.** An independent tester of the last repairs.

**How it showed.** 600 inserts took 47 s on a link of 100 ms, against 4 s, if every second one spelled out a default that the one before had left out.

**Cause.** [FF5's fix](FF5-a-copy-saved-a-former-default.md) cannot tell such a row from a copy.

**Fix** (packages/client/src/sync/outbox.ts). A write's outcome comes with the defaults of a time after it was sent. That vouches for every write that had been made by then: if its defaults still hold, it goes at once.
A write that repeats another default still waits for its row, and a new socket asks anew. The tester's case now takes 1.2 s.

**Test.** "of many rows that look like copies only the first waits" in packages/client/test/changed-defaults.test.ts. It counted 51 round trips before, and 2 now.

**Cost.** If a default changes in the middle of a connected device's queue, the writes on their way are not rejected. They save the value that was the default when the user made them, as they would have on a faster network.
