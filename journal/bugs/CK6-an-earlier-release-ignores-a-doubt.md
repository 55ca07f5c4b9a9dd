# CK6. An earlier release ignores a write's doubt (open)

**Found by.** A review of [CK3's fix](../1510-run-a-doubted-write-again.md), of which it is a regression.

**How it showed.** A write that had been committed and not yet reported was applied again to a table that the restore had left.

**Cause.** The client sends such a write again with a mark. An earlier release's node does not read that mark, and an earlier release's tab that takes over the queue does not send it.

**Tests.** ck6.known.ts is expected to fail. It runs no earlier release, but takes the mark out of the frame. With the mark it passes.

**What a fix needs.** None was tried. The `welcome` must say that the node reads the mark, and both clients must give the write up otherwise.
The queue must also be stored in a form that an earlier tab does not send.
