# C50. NaN reached a mutator as null

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** An app passed a row with a float's `NaN` or an infinity to a mutator, which saved it. The write was reported saved, and Postgres had NULL.

**Cause.** Arguments and results go through `JSON.stringify`, which writes `null` for those numbers.

**Fix.** `encodeArgs` throws a `TypeError`. So the call makes no write, and a mutator that returns such a number is rejected. The Go client already refused them.

**Test.** packages/client/test/isolation.test.ts, and packages/server/test/handler.test.ts.

**Cost.** An app must give such a number as a string, which a float column takes.

**What lost, and what remains.** A form like that of a `bigint` would carry them, but every backend would have to learn it. Inside the value of a JSON column, a row
operation wrote them as `null` too, which was [C51](C51-nan-inside-json-is-saved-as-null.md).
