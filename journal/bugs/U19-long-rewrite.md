# U19. On Postgres 15, a long rewrite stopped all sync for good

**Found by.** The review of b9051ec.

**How it showed.** Postgres is silent while it decodes the rewrite of a table. Each stream was given up after at most 20 s, and the next began again.

**Cause.** The patience doubled with each silence in a row, but any commit reset it, and each stream begins with the commits that were not confirmed. It also stopped at 80 s.

**Fix.** Only a commit beyond the furthest so far resets it, and it can grow to 11 hours.

**Test.** `TestPatienceKeepsGrowingWhileStreamsFallSilentAtOnePlace`.

**Cost.** Such a rewrite is decoded about twice in all before a stream is patient enough.
