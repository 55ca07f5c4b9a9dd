# C8. An effect saw two queries at two versions

**Found by.** The review of b9051ec.

**How it showed.** In Solid 1, and in a Vue watcher with `flush: "sync"`, a card that one commit moved between two lists was for a moment in both or
in neither.

**Cause.** Each query had a signal of its own. These frameworks run an effect as soon as a signal is set, while the other query's memo still has its
former value.

**Fix.** All sources share one signal (`sharedSignal` in binding.ts). The first listener that finds a change sets it, and the others then find none.

**Test.** packages/client/test/together.test.ts.

**Cost.** Each change reads the current value of every open query once. Effects still run only for those that changed.

**Found later.** An app's own listener could be called before those of the bindings. If it set a signal, an effect saw a cached old value beside one that it read
for the first time. A client now lets the bindings check their sources before it calls any listener, which costs a comparison for each of them at every change.
