# P1. A missing id was reported as a damaged write

**Found by.** The review of b9051ec.

**How it showed.** After a reload, a write that used a rejected row's id was reported as `bad_write`, and not as `missing_id`.

**Cause.** Such a write is replaced by a stand-in that the node rejects. The client worked out afterwards why, from ids that it had not yet noted when
one ledger settled both writes.

**Fix.** The stand-in names its reason, and the node's rejection quotes it. So the outcome no longer depends on what the client remembers.

**Test.** packages/client/test/temporary.test.ts.

**Cost.** None that we know of.
