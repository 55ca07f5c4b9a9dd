# D-7. The native store trusted a dirty mark that four changes did not set

**Found by.** A review of the design.

**How it showed.** It had not shown. A write's basis or hold was stored only because a replay happened to come before the next save.

**Cause.** A delta skips the pending writes below a mark, and callers had to remember to lower that.

**Fix.** `revise` lowers the mark and returns the write, and every change goes through it. Under the tag `invariants`, each delta compares the ends of each list with what is stored.

**Tests.** `TestAChangedWriteIsStoredThoughNoReplayFollows`.

**Cost.** None outside tests.
