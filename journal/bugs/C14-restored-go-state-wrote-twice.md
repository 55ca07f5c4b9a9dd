# C14. A Go client whose storage was restored applied a write again

**Found by.** The review of b9051ec.

**How it showed.** A file with a queued write was backed up, the write was saved, and the file was put back. The write was applied twice.

**Cause.** When the ledger was ahead of the state, the client gave up only the writes that it knew to have been sent, and sent the rest under new ids.

**Fix.** Every write that came from storage, and whose id the ledger has reached, is reported as `ErrUnknown`.

**Test.** `TestAGoClientsRestoredStateRepeatsNoWrite`.

**Cost.** None. A backup from before the client first connected has no id, so this could not tell that its writes were sent. That was mended as [P31](P31-backup-from-before-the-first-connection.md).
