# ST4: damage in a scratch file became a wrong value

**Found by** an independent tester of the store, who flipped a bit on disk during a large transaction.

**Cause.** The tailer read its scratch files back unchecked, before the log added its own checksum.

**Fix, in part.** The spool remembers a CRC for each piece, and fails before it hands over one that differs.
`stream/open.go`, where the bug showed, and `sequences/file.go` still have no checksum.

**Test.** `TestSpoolHandsOverNoDamagedPiece`.

**Cost.** Two passes of CRC-32 over each spilled piece, not measured.
