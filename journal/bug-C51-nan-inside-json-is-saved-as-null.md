# C51. NaN inside a JSON column's value is saved as null (open)

**How it shows.** In TypeScript, `client.update("doc", { id: 1, meta: { price: NaN } })` is reported saved, and Postgres has `{"price": null}`. So it is with an infinity.

**Cause.** JSON has no such numbers, and a row operation writes them as `JSON.stringify` does. The fix of [C50](bug-C50-nan-reached-a-mutator-as-null.md) covers only a mutator's arguments and result.

**What could mend it.** The write could be refused, as that of a mutator is. That has not been tried.

**Test.** `packages/client/test/c51.known.ts`, which is expected to fail.
