# CK6. An earlier release ignores a write's doubt

**Found by.** A review of [CK3's fix](../1510-run-a-doubted-write-again.md), of which it is a regression.

**How it showed.** A write that had been committed and not yet reported was applied again to a table that the restore had left.

**Cause.** The client sends such a write again with a mark. An earlier release's node does not read that mark, and an earlier release's tab that takes over the queue does not send it.

**Fix** ([1570](../1570-at-most-once-before-every-waiting-write.md)). A doubted write has a filler, for which an earlier node rejects it, and clients report that as `unknown`. An earlier tab finds a state without a client id, and gives the write up.
The error's field is now `in_doubt`, so a client that sends no filler sends nothing again.

**Tests.** doubted.test.ts, and `TestADoubtedWriteIsUnknownIfItsNodeDoesNotReadTheDoubt`.

**Cost.** Where an earlier node, tab or client takes part, all doubted writes end as `unknown`. An earlier tab also gives up the later writes that had been sent.
