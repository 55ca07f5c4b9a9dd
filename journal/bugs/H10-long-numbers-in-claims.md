# H10. A claim that was a 64-bit number gave wrong answers in TypeScript

**How it showed.** With the claim `"org": 1234567890123456789`, a query that compared it with a part of a `jsonb` value lacked the row with that number, and showed the row with that string. So did `tx.read`.
The same claim matched text columns, a long fraction was rounded against a `numeric`, and `int4_column != sub` was empty for a `sub` over 2^53. The node was right in each case.

**Found by.** A tester of the clients.

**Cause.** The client and the backend turn a long integer into a string for `tx.claims`, and queries read those same claims. The check that `sub` is spelled as Postgres prints it went through a double for an `int4`.

**Fix.** The claims carry a hidden second reading by `parseJson`, in which a long number is still a number, and queries use that one. The client stores the token's own JSON. The check of `sub` reads any integer as a bigint.

**Test.** `packages/server/test/exact-claims.test.ts` asks eleven queries of the client and of `tx.read`. Eight failed.

**Cost.** A request with a number of 16 digits is parsed once more. Claims that an earlier build stored are read as before until the client next connects.
