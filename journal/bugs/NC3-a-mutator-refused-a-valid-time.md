# NC3 and TC3. A mutator was rejected for a time that a row operation saves

**Found by.** An independent tester who came to the product as a newcomer, and again, with Go's `time.Now()`, by an independent tester of clients.

**How it showed.** `tx.insert` showed a time with nine decimals, or with the offset `+00`, and the backend then rejected it.

**Cause.** `@levada/server` had a parser of its own, which was narrower.

**Fix.** It uses the client's parser, and adds only what Postgres's JSON needs.

**Test.** packages/server/test/moments.test.ts.

**Cost.** None measured.
