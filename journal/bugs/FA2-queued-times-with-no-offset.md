# FA2. Queued writes of a time with no offset were rejected

**Found by.** An independent tester of the fix of [NC2](NC2-a-time-with-no-offset-was-utc.md), which caused it.

**How it showed.** An installed app had queued `"2026-02-01T09:00"` for a `timestamptz`. The upgraded node rejected the write.

**Cause.** That fix refused such a value in writes as well as in queries.

**Fix.** A row operation or a mutator gives the text to Postgres, which reads it in the connection's zone, as it would for any driver. An array of such times is still refused.

**Tests.** `TestAWrittenTimeWithNoOffsetIsInTheDatabasesZone`, and packages/server/test/moments.test.ts.

**Cost.** None measured.
