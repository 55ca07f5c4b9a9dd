# W61. Following a mutator disturbed the app's own unhandled rejections

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** With two copies of `@levada/server` in a process, the app's rejections were swallowed. One that the app listened for with `once`, or under `--unhandled-rejections=strict`, was raised a second time.
A mutator's rejection right after one of the app's was missed, so half of its write was saved. A failure in the callback of an interval or a connection that a mutator had happened to open rejected its write.
If the mutator had returned before its helper failed, the write was rejected, but the rejection still ended the process.

**Cause.** The handler's listener counted the other listeners wrongly, and stopped listening for a whole turn to hand a rejection back to Node. Every resource inherited the mutator's mark.

**Fix.** Copies share one watcher, whose listener goes first. It hands a rejection back between two adjacent callbacks, and not at all if Node has reported it anyway. Connections and intervals inherit no mark.
A mutator that has failed is followed for one more turn.

**Test.** packages/server/test/trace.test.ts, and "rejects the write if it fails" in atomicity.test.ts.

**Cost.** While a mutator runs, the app's unhandled rejection ends the process one turn later. A statement that is made in a connection's or an interval's own callback, and not after an `await`, counts as outside any savepoint, so a rollback over it rejects the write.

**What is left.** A promise that a mutator makes for a cache, and that fails with no handler at all before the commit, rejects that mutator's write. Nothing tells it from a helper that was meant to be a part of the write.
