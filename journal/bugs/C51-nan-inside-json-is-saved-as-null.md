# C51. NaN inside a JSON column's value was saved as null

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** In TypeScript, `client.update("doc", { id: 1, meta: { price: NaN } })` was reported saved, and Postgres had `{"price": null}`. So it was with an infinity, an invalid `Date`, and `undefined` or a function in a list.
A `Map`, a `Set`, an `Error` or an `ArrayBuffer` was saved as `{}`, also through a mutator's arguments. A cycle overflowed the stack.

**Cause.** Values were written as `JSON.stringify` writes them. The fix of [C50](C50-nan-reached-a-mutator-as-null.md) covered only the numbers in a mutator's arguments and result.

**Fix.** One function, `checkJson`, throws a `TypeError` for a value that would become `null` or `{}`. Row operations use it, on the device and on the backend, and so do a mutator's arguments and result.

Three things stay as they were. A field that is `undefined` is left out, as every app expects. `-0` is written as `0`, which is also what `jsonb` makes of it. In arguments and results, `undefined` in a list becomes `null`,
since `return Promise.all([tx.update(…), …])` is an ordinary mutator. In Go, `json.Marshal` refuses such a number inside a map or a struct. One that stood alone or in a `[]any` became a string, which is [Q72](Q72-go-saved-nan-as-a-string.md).

**Test.** `packages/client/test/not-json.test.ts`.

**Cost.** An app that saved such a value now gets an exception, and a mutator that returns one is rejected.

An attack passed dates, URLs, instances of classes, fields that are `undefined` and Vue's proxies as arguments. None of them throws.
