# RVA3. One user's bodies held up all other requests of over 8 KiB

**Found by.** An independent tester of the fix for GRD4.

**How it showed.** One user kept seven writes of 230,000 columns under way. Another's read with 10 KB of params went from 8 ms to 4 s.

**Cause.** That fix had one lock for all large bodies, and charged a body only by its length.

**Fix.** There are three turns, by length. Each user has one body in their queues, and pays for the time that it takes.

**Tests.** `TestABodyWaitsForNoLongerOneAndForOneOfEachUsers`.

**Cost.** Three bodies may be decoded at once, of which one is over 512 KiB.
