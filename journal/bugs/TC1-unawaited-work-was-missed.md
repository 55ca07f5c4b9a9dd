# TC1, TC4, TC5. The commit did not wait for some unawaited work

**Found by.** An independent tester of clients and connectors.

**How it showed.** A write was saved without its unawaited inserts if the mutators were installed under `node_modules`, or the handler was minified. An unawaited transaction of Kysely's ended the backend's process.

**Cause.** The handler told the app's work by file names, and its own promises by a class name. An open transaction ended the wait at once, and its later failure had no listener.

**Fix.** A package's work counts until it has once been waited for in vain, and always if the package has used `tx`. The class is compared by the name that it has at run time.
An open transaction is waited for like any helper, and the helpers of a failed mutator are followed until its time is up.

**Tests.** packages/server/test/installed.test.ts.

**Cost.** The first write in which a library leaves work running waits for that, for up to 2 s.

**What failed.** Always waiting for a package's work [held every write of an ordinary app for 2 s](FK4-a-library-held-every-commit.md), and has been undone.

**What stays open.** If a package has never used `tx`, and its work has once been waited for in vain, its first unawaited use of `tx` comes after the commit: packages/server/test/tc1.known.ts. Until then it looks just like a library that flushes a queue.

**Two histories.** A mutator returns, and a package that has never used `tx` has a timer of 1 s pending, as it had in earlier writes.

1. When that rings, the package sends its statistics.
2. When that rings, it calls `tx.insert`.

Until it rings, the handler has seen the same promises, timers and stacks. The first must commit at once, or each write holds its locks for that time. The second must not commit yet, and a commit cannot be taken back.
Whether the package can still reach `tx` does not tell them apart, since any closure of the mutator's may hold it ([W62](W62-a-helper-was-left-out-of-its-write.md)).
