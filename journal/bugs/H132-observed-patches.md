# H132: a Go client that observed each patch could fall behind

This was left of H104. With `Observer.Applied` set, a Go client took one step for each patch, and each step stores the whole replica.

**Found by.** The developer who fixed H104.

**Cause.** The observer was told the position after the step, and the live tests of package oracle check each patch against the snapshot that follows it.

**Fix.** `Effects.Applied` has each patch's own position, so patches that wait share a step whoever observes them. Tests that need a snapshot for each patch ask for that with `Observer.Stepwise`.

**Test.** `TestObservedPatchesThatWaitShareOneSave`.

**Cost.** `Observer.Shown` may now follow several calls of `Applied`. `core.Effects.Applied` has another type.
