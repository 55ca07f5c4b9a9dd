# FA5. A write is given up once a copy of its device has had over eight runs (open)

**Found by.** An independent tester of the fix for DV2.

**How it shows.** A phone writes as its network dies. A tablet that was set up from its backup then writes in ten runs. The phone's write is `unknown`, and Postgres never gets it.

**Cause.** The ledger names eight runs, so it no longer says who used that write's id. The write was sent without its origin, so sending it again could apply it twice.

**Why it is open.** Naming more runs only moves the bound. [1340](../1340-telling-copies-of-a-device-apart.md) names two designs that would end it. Neither has been tried.

**Test.** packages/client/test/fa5.known.ts, which is expected to fail.
