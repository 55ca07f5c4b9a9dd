# TD5. A value of a former type hid its whole pending write

**Found by.** An independent tester of the clients.

**How it showed.** After `int` became `text`, an older app's writes to that column were not shown until they were saved.

**Cause.** The TypeScript client mirrored only the node's conversion of text to JSON, so its guess failed.

**Fix.** It mirrors the conversions to text, to booleans and of arrays too. The Go client already shared the node's code.

**Tests.** "an older app's pending write shows what the node will convert it to" in packages/client/test/retyped.test.ts.

**Cost.** None.
