# PUB4. A client on HTTP could not send its queue through a firewall that limits bodies

**Found by.** An independent tester of the kinds of bug that other projects' users report.

**How it showed.** 400 short writes went in one request, which got 403, and was repeated for ever.

**Cause.** The size of a body changed only after a success, and each tunnel began anew.

**Fix.** Bodies double after a success and halve after two failures, in both directions, and the size outlasts a tunnel: [3400](../3400-a-transport-is-judged-by-its-messages.md).

**Tests.** packages/client/test/middlebox.test.ts.

**Cost.** A client's first long upload takes five more round trips to reach 128 KiB a request.
