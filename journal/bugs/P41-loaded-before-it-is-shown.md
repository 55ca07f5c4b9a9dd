# P41. `client.loaded` resolves before the stored rows and writes are shown

**Found by.** The black-box check.

`loaded` "resolves once what the device had stored is shown". With a mutator among the stored writes, it resolves some microtasks early in a tab that does not lead, or does not yet.
An app that reads `pendingWrites` then is told 0, and `fetch` of a `local()` query, which waits for `loaded`, gives no rows.

**How it showed.** The black-box check's Web Locks used to be granted in a microtask. Once they were granted in a later task, as a browser grants them, every run with `--reloads` broke five verdicts.
Its devices take a write from before a reload for saved if it is no longer pending once they are loaded.

**The cause.** `Group.loaded` in `packages/client/src/group.ts` waits for the first trade with storage. That calls `screen.show()`, which only starts the replay of a mutator, and tells nobody until that has ended.
A tab that leads goes on to wait for `screen.whenIdle`, to start its session, which hid this.

**The fix.** `loaded` waits for that in every tab.

**The test** is `packages/client/test/loaded.test.ts`.

**Cost.** `loaded` comes later by the time that the stored mutators take to run.

**The attack** stored mutators that never end, or that await a timer, `loaded` or a `fetch`, in a tab that leads and in one that does not. `loaded` resolved each time, with the other writes shown,
since a mutator that waits for anything but `tx` is given up at the next timer.
