# H144. `useSuspenseQuery` with `until: "complete"` returned a partial answer

**How it showed.** It did so whenever a navigation brought a snapshot while a write was pending.

**Found by.** A tester of the clients' fixes. The fix of [H16](H16-a-page-went-back-behind-its-snapshot.md) caused it, and was never released.

**Cause.** The binding calls an answer partial if it is older than the snapshot. The hook asked the client whether to wait, for which it was still complete.

**Fix.** The hook waits for the answer as the binding gives it.

**What lost.** To return the client's answer as complete. It can be older than the snapshot, which is H16.

**Test.** "Suspense until complete gives no partial answer" in packages/react/test/hooks.test.ts.

**Cost.** Such a navigation suspends until a patch reaches the snapshot's version. With a healthy node that is a round trip, and at most 100 ms more.
