# D-5. Nothing compared a view's shortcuts with the slow path

**Found by.** A review of the design, which also found D-6.

**How it showed.** By reading. One of those shortcuts had left a row in a view, and one input of a paused step had been freed under it.

**Cause.** Filters, sieves, swaps and loans rest on sets of columns that are kept by hand. So did the list of what a step retains.

**Fix.** Under the tag `invariants`, after each tick, every view that claims that tick is hydrated once more and compared: rows, their versions, exports and facts. That also covers a change that never reached its view, which a check of each shortcut would miss. `Input.RetainIn` stands beside the type, and a test walks that type for ways to a row.

**What failed.** Mentions cannot be compared. A verdict stops at its first failing test, so a hydration and a repair may each note a token that the other need not.

**Tests.** Every test of the engine, and `TestEveryRowThatAnInputLeadsToHasAKeeper`. They found no wrong view.

**Cost.** None in a release's build. A test reads up to 4,000 more rows a tick.
