# H300. The made-up values of a pending upsert replaced confirmed ones

**How it showed.** An app upserted some columns of a row that Postgres had and the device did not, and then saved the whole row that was shown. Every column that the upsert had left out became NULL or its constant default. Both writes were saved.

**Found by.** A tester of the clients.

**Cause.** Only computed defaults counted as [stand-ins](H107-stand-ins-were-saved.md). That is right for an insert, but an upsert's row may exist outside the replica.

**Fix** (packages/client/src/guess.ts). If the row is not held, every column that an upsert leaves out is a stand-in, until a write gives it a value.

**Test.** packages/server/test/stand-ins.test.ts.

**Cost.** Such a pending row has a symbol, and [H184](H184-a-chosen-value-is-taken-for-a-stand-in.md) now holds for those columns too.

**What is left.** Each case of [H120](H120-stand-ins-without-their-marks.md) holds for these stand-ins, and there it replaces values that Postgres had before. That includes Go, and a copy that is saved after the real row has arrived.
