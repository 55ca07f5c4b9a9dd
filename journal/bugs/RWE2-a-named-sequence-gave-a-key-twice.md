# RWE2. A named sequence gave a key twice when only its table was restored

**Found by.** An independent tester of the last repairs.

**How it showed.** A table was restored twice from one dump, each time with `--skip-ids invoice_number=500`. Both rounds gave the key `I-0502`.

**Cause.** A named sequence that is behind its last skip was taken to have been restarted by the app, unless a node said that the record had gone back too. A restore of tables leaves that record alone.

**Fix.** That holds only if the record and the tables are from one moment. After any other restore the sequence goes past its last skip.

**What stays.** [RWC4](RWC4-a-restarted-sequence-jumps.md): it does so too if the app had restarted it.

**Tests.** `TestANamedSequenceGivesNoKeyTwiceIfOnlyItsTableIsRestored`.

**Cost.** None.
