# FA5. A write was given up once a copy of its device had had over eight runs

**Found by.** An independent tester of the fix for DV2.

**How it showed.** A phone wrote as its network died. A tablet that was set up from its backup then wrote in ten runs. The phone's write was `unknown`, and Postgres never got it.

**Cause.** The ledger names eight runs, so it no longer said who used that write's id. The write was sent without its origin, so sending it again could have applied it twice.

**Fix.** Both clients send every stored write with its origin ([1400](../1400-every-stored-write-has-its-origin.md)). A write whose id the ledger cannot attribute is sent again under a new client id.

**Tests.** "however many runs a copy of its device has had" in packages/client/test/backup.test.ts, `TestOnlyTheWritesOfItsOwnRunAreSettledByTheirIDs` and `TestASharedTransactionSettlesAnOriginOnce`.

**Cost.** See 1400. A write that an earlier release has sent is still given up in this case.
