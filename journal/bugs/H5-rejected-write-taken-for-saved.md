# H5. After a device was restored, a rejected write was taken for saved

**How it showed.** A backup of the device had a write that was sent and not yet settled. The write was then rejected, and a later write acknowledged that. The restored device dropped the write as saved, and `onFailedWrite` heard nothing.

**Found by.** A tester of the clients. The developer who fixed it found a second way, which the Go client had too.

**Cause.** A settled write with no entry in the ledger counts as saved. But the ledger drops an entry once it is acknowledged, and the backup does not know that it was.

**What failed.** The Go client gave up its writes when the ledger was beyond all that it had sent, and the TypeScript client could have done the same. That misses a backup with two sent writes, of which the second was sent again later and acknowledged the first.
The ledger is then exactly where the backup expects it.

**Fix.** When the ledger drops entries, it keeps the id of the last, under the code `restored`. A client that has settled that id ignores it, like any old entry. Any other reports that write, and each earlier one without an entry, as `unknown`.

**Tests.** Both ways in `packages/client/test/backup.test.ts`, and `TestAWriteWhoseEntryTheLedgerHasDroppedIsNotTakenForSaved`. Three tests and a fixture of `internal/write`, and two of `e2e`, read the ledger's list, and now expect the id that remains.

**Cost.** A change of the protocol that older clients bear. The ledger's row of a client that has ever had a rejection or a result keeps about 35 bytes, and each patch with that ledger about 12.
