# H132: a Go client that observes each patch can fall behind (open)

This is what is left of H104. With `Observer.Applied` set, a Go client takes one step for each patch, and each step stores the whole replica.

**Found by.** The developer who fixed H104.

**Why it is open.** No fix was built. The live tests of package oracle check each patch against the snapshot that follows it, and so need a step for each.
To mend it, give `Effects.Applied` each patch's position, and give those tests another way to ask for single steps.

**Test.** `TestObservedPatchesThatWaitShareOneSave`.
