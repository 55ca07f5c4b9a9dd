# DV3. A restored device gave up its new writes unsent

**Found by.** An independent tester of the TypeScript client.

**How it showed.** A device saved five writes after its backup, was restored, and made three more before it connected. All three were `unknown`, and none reached Postgres.

**Cause.** A client that found the ledger ahead of it gave up every write whose id had been used, since it could not tell whether that was by the same write.

**Fix.** It now can, as for [DV2](DV2-a-copy-of-a-device-settled-anothers-write.md). Writes that were never sent go to a new client id, with their origins. That is safe also if the ledger names no runs. The Go client does the same.

**Tests.** "what a restored device writes before it connects is saved" in packages/client/test/backup.test.ts. A test in temporary.test.ts expected the loss, and now expects both writes.

**Cost.** A restored device connects once more.
