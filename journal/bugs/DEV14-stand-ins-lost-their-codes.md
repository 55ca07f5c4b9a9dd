# DEV14. After many rejections, some had the wrong code (partly open)

**Found by.** An independent tester of the TypeScript client.

**How it showed.** Of 1,500 writes with a rejected insert's id, about 160 were `bad_write` and not `missing_id`.

**Cause.** Past 8 KiB the ledger drops messages, and the client knew a stand-in only by its message.

**Fix.** Without a message, the client looks at what it sends for that write. The pace of such a run, and Postgres's lost messages, stay open.

**Tests.** `stand-ins.test.ts`. `dev14.known.ts` is expected to fail.

**Cost.** None.
