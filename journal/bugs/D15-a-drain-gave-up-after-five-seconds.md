# D15. A drain gave up once nobody had left for 5 s

**Found by.** An independent reader of the promises.

**How it showed.** Promise 34 gives each client as long as `--drain` allows. Behind a balancer that took 10 s to notice the drain, a client was disconnected after 5.

**Cause.** The drain guessed from a pause that the remaining clients could not move. [F7](F7-a-drain-gave-up-while-others-had-a-line.md) had added a second guess for other nodes' lines.

**Fix** (internal/session/gateway/drain.go). Both guesses are gone. A drain ends when all have left, when nine tenths of its time have passed, or after 2 s without another node. The last is for a cluster that is stopped as a whole.

**Tests.** `TestADrainOutwaitsABalancersHealthCheck`, `TestADrainServesAClientThatStaysUntilItsTimeIsNearlyUp` and `TestADrainEndsOnceNoOtherNodeIsLeft`. Each failed before. They replace the tests of the guesses.

**Cost.** One client that cannot move, such as a sleeping laptop, makes a drain take 54 s where it took 5. Expect that of most large nodes.
