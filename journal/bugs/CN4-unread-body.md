# CN4. No mutator was saved behind a form parser of Express 4

**Found by.** An independent tester of connectors.

**How it showed.** The backend answered 400 to each request.

**Cause.** Those parsers set `body` to `{}` and leave the stream unread.

**Fix.** `toNodeHandler` then reads the stream. It also takes a body of bytes or text.

**Tests.** packages/server/test/parsed-body.test.ts.

**Cost.** None.
