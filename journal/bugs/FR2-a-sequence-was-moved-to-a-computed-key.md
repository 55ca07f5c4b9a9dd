# FR2. A sequence was moved to a computed key

**Found by.** An independent tester of the fixes.

**How it showed.** An integer key was a year followed by five digits of a sequence. After a restore, a node moved that sequence from 1 to 202700002, and the app's inserts then failed with duplicate keys.

**Cause.** A node took any integer of a column that uses a sequence for a value of that sequence. Only text had a bound.

**Fix** (internal/pg/sequences). A mark knows from the catalog whether its column is computed. Such a column's values count as a text's do, only if they are close to the sequence's. An earlier release's mark for it gives way to the first sample.

**Test.** "nor to a computed key" in `TestASequenceIsMovedPastTheIDsThatAKilledNodeHadSeen`.

**Cost.** Such a key from after the node's last sample [can be given again](FV1-a-computed-key-is-given-again.md). Queued writes do not rely on that. A key that stays close to the last, such as ten times the number, still makes its sequence leap.
