# VW1. A ban was missed after a large commit

**Found by.** An independent tester of views.

**How it showed.** With a thousand users on one list, a very large commit banned a reader from some posts. Some lists kept such a post, and got its later edits.

**Cause.** A view that starts over drops its results in `history.begin`. `publish` then compared the former mentions with the new ones, although it had no hold on them. Another worker could free and reuse their block meanwhile, so a new mention went unnoticed and its user stayed on the common view.

**Fix** (internal/engine/registry/publish.go). `publish` holds the former mentions until it returns.

**Test.** `TestFormerMentionsAreRetainedUntilTheyHaveBeenCompared`.

**Cost.** Two atomic additions for each result of a view that has mentions. Not measured.

**What it left.** Other uses of blocks have not been audited, and nothing in the structure prevents the same mistake.
