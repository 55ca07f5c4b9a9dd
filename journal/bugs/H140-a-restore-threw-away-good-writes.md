# H140. After a restore, queued writes to rows that had survived were rejected

**How it showed.** A client saved one insert after the backup, and queued edits offline. After the restore, its edits of older rows with higher ids were rejected as `missing_id`: all 20 in a table with imported rows, and 8 of 20 in one whose default scrambles a sequence.

**Found by.** A tester of the clients' fixes. The fix of [H62](H62-a-real-id-that-a-restore-reused.md) caused it, and was never released.

**Cause.** Both clients took every id above that of a lost insert for lost. Ids need not rise.

**Fix.** They reject only the very ids that their own lost inserts were given. The TypeScript client keeps them as runs of consecutive ids.

**What lost.** To keep the wider rule where the replica holds no higher id. A replica has only some of a table's rows, so that proves nothing.

**Tests.** "only the rows of lost inserts are refused" in packages/client/test/lost.test.ts, and `TestAfterARestoreAWriteReachesAnOlderRowWithAHigherID`.

**Cost.** A write to another user's lost row is sent again, as in the last release. That is H62, which is still open. H62's two tests required the wider rule for one write each, which now names the client's own row.
