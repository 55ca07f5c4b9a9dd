# H462. A rejection was heard twice if the client was closed as a late listener heard it

**How it showed.** An app added its `onFailedWrite` listener late, and closed the client in the turn in which that heard of an earlier page's write. The next start reported the write again.

**Found by.** A tester of the fix of [H311](H311-a-rejection-that-no-listener-heard.md), which caused it.

**Cause.** The next exchange with storage marks what was heard, and a closed client made none.

**Fix** (packages/client/src/group.ts). Closing marks what is left, also if the listener itself closes the client.

**Test.** packages/client/test/reload.test.ts.

**Cost.** Such a `close` waits for one more transaction.
