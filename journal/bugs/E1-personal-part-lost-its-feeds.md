# E1. A personal part that skipped ticks stayed joined to old parents

**Found by.** The review of b9051ec.

**How it showed.** On a busy node, a list such as "the latest tasks, each with my tag" lost the user's tags, and kept tags of tasks that had left the list. The digest was right, since the view itself was wrong.

**Cause.** A view that has lately skipped ticks skips to an earlier tick than the latest, so that a client's views meet. It throws away all its hits first. Changes after that tick are found again by its routes, but the
hits that bring a personal part its shared part's new exports were not.

**Fix.** A personal part that is hydrated at a tick is given a hit for each later result of its shared part (`View.feedAfter`).

**Tests.** `TestAPersonalPartThatSkipsToAnEarlierTickFollowsItsListFromThere`. The simulation never let a view lag for long, so it has a new range of seeds (`oracle/lag.go`, `TestRandomLags`), in which commits keep coming while single
slices stand still for up to 2.5 s. The test asserts that views skip ticks and lose ticks. Without the fix, one of its 600 default seeds fails; two shrunk cases are kept. With the fix, 6,000 seeds pass.

**Cost.** None.
