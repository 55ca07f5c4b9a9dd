# TD9. A prefetched row was written with the app's former types

**Found by.** An independent tester of the clients.

**How it showed.** An older app saved a snapshot's row whole before its client was live. The JSON string `"42"` became a number, and a row with a time was rejected.

**Cause.** Only the table that had handed a value out knew its type, and that table was on the server.

**Fix.** The row carries the type. See the sibling in [FD1](FD1-a-json-string-was-parsed-again.md). A prefetched `local()` query, which the same tester suspected, now renders as `local` and not as `complete`.

**Tests.** "a JSON string stays one if another client has read it" in packages/client/test/retyped.test.ts, and packages/client/test/hydrate.test.ts.

**Cost.** A symbol in each row for each retyped column, until the app is updated.
