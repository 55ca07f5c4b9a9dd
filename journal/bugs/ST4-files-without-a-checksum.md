# ST4. A bad bit in a scratch file gave clients a wrong value

**Found by.** An independent tester of the copy.

**How it showed.** One bit of the file that held an open transaction was flipped, and clients got "pay 9234 euros" for "pay 1234 euros".

**Cause.** The tailer's scratch files had no checksum. Nor had the sequence marks, or the files `upstream` and `started` in a node's folder.

**Fix.** Open transactions are no longer kept ([1300](../1300-reading-only-committed-transactions.md)), and the spool has a checksum for each piece. The three small files use `sys/checked`, which also reads an earlier release's. We read the code of the sorter, the repair's difference, the log's spool and the copy's files, and each had a checksum. The admin token has none, since people read that file.

**Tests.** `TestNoDamagedLineIsReadAsAnotherText`, `TestADamagedEntryIsLeftOut`, and that of the spool in `upstream/spool_test.go`.

**Cost.** None that we know of.
