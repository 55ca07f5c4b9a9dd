# H203. A page that is already shown can flash its fallback when it gets a new snapshot (open)

**How it shows.** A page reads with `useSuspenseQuery(q, { until: "complete" })`. While a write is pending, its provider gets a later snapshot outside a transition. The page gives way to its fallback for a round trip, and its input loses the focus. No row is wrong.

**Found by.** A tester of the clients' fixes, in 16 of 16 refreshes, and in none of 8 inside `startTransition`. The fix of [H144](H144-suspense-until-complete-was-partial.md) caused it.

**Cause.** The binding calls an answer partial while it is older than the snapshot, and the hook suspends until it is complete, also in a component that has been showing it.

**Why it is not fixed.** In that moment the hook has nothing complete to return. To return the partial answer is H144, to call it complete is [H16](H16-a-page-went-back-behind-its-snapshot.md), and the snapshot lacks the pending write.
A component could keep the last complete answer that it showed. That would hide the user's later writes meanwhile, and could disagree with the components beside it. Nothing was built.

**What was done.** The README and docs/server-rendering.md say to set a new snapshot in `startTransition`, as routers do.

**Test.** packages/react/test/h203.known.ts, which is expected to fail.
