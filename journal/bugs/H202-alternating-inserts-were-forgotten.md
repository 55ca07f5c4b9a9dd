# H202. The client forgot its own inserts when a write alternated between tables

**How it showed.** One write inserted 260 orders, each followed by a line. Offline, the client deleted the first order. Postgres was restored, and another user's order got that id. The delete was saved, and removed that order.

**Found by.** A tester of the clients' fixes. The fix of [H140](H140-a-restore-threw-away-good-writes.md) had reopened this case of [H62](H62-a-real-id-that-a-restore-reused.md).

**Cause.** The TypeScript client remembers its last 500 runs of consecutive ids. It extended only a write's very last run, so with alternating tables each row began a run of its own.

**Fix.** It extends the write's last run in the same table.

**Test.** "a lost row is known though its write alternated between tables" in packages/client/test/lost.test.ts.

**Cost.** None. Ids that are not consecutive still take a run each. That bound is part of H62, and the README now states it.
