# 2540. A step has one retainer, and a block has a generation

**The problem.** Rows and sets live outside Go's heap, with counted references. A step that pauses outlasts the turn that would otherwise protect what it reads ([1350](1350-nothing-is-freed-under-a-turn.md)).
So its safety rested on calls that had to be paired by hand, in five places: a view's last result, its feeds and its snapshot; a patch's replaced sets and its loads.
A sixth place, the sets of a group that left during its own step, had a flag and a list of its own. And a release that came after its block had been used again took a reference from a stranger, unseen.

**The retainer.** Each begun task has one `rows.Retainer`. `Start` puts in it whatever the step will read. The scheduler releases it after `Finish`, whether the step was done, cancelled, panicked or had nothing to run.
No step has code that releases. A group that leaves hands its sets to its task's retainer, so the flag and the list are gone.

**The generation.** A block's number has four bytes and no spare bit, so there was nowhere to keep one. We weighed these:

| option | cost | |
|---|---|---|
| Align sets to 16 bytes, and use the two bits that this frees | 4 bytes a set | It misses one late release in four. |
| A count in each block, which rises at each free | nothing | A slab that is emptied goes to another size of block, and the counts go with it. |
| **A set's name grows to 8 bytes,** with 31 random bits that its header repeats | The header had the room as padding. A client has 4 more bytes for each view, about 120 in 91,000. | chosen for sets |
| The same for rows | A row's name is in every page of every set, which would grow by half. | |
| Seven bits of the row's key in its count of references | nothing | A view that is being hydrated may refer to one parent 50,000 times, so a few hundred such views would overflow the rest. |
| **Two bytes in a row's block, from the key that its name already has** | 2 bytes a row | chosen for rows |

Both checks read the cache line that the count is in, and run in every build, at each retain and release. A view would have outgrown its 224 bytes, so it now derives the account that it is charged to from its first subscriber.

**What it misses.** A row's block may go to another version of the same row, which has the same key. A frozen view's block has one owner and no count, and so no generation. Builds with the tag `invariants` still poison both.

**Tests.** `TestWhatAStepRetainsIsReleasedAfterItsFinishHoweverItEnds` and `TestALateUseOfABlockThatIsAnothersPanicsInAnyBuild`.
