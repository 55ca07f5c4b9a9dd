# DEV24. Postgres had a held write whose `maybeSaved` was false

**Found by.** Known from the last round, and shown by an independent tester of the TypeScript client.

**How it showed.** A write was saved, lost by a restore and held. The restore was undone, and the app still said that the write had had no effect.

**Cause.** A device learned whether Postgres had a write only when that was held.

**Fix.** Each hello names the runs of the held writes, and the welcome says which of their origins Postgres has settled and does not hold.

**Tests.** `undone.test.ts`, and `TestAHeldWriteMayBeSavedOnceAWelcomeTellsOfAnotherTry`.

**Cost.** Such a hello takes one query, and waits up to 2 s for it. The flag is as of the last connection at which Postgres answered.
