# D-2. A slow Postgres or log shut every busy node's door

**Found by.** An independent review of the design.

**How it showed.** By reading. In a run in which a node fell silent while the tailer was paused, the survivors refused 75 hellos.

**Cause.** A node counted as overloaded if it was 2 s behind for any reason, and one task had been 20 ms late. It then stopped all loads, and refused every hello.

**Fix.** Only a node's own lateness and its line count, and neither refuses anybody ([3362](../3362-one-sign-of-being-short-of-time.md)).

**Tests.** `TestANodeThatIsFarBehindOrLateStillTakesHellos`, `TestForLoadNobodyIsSentToANodeThatHasNoTime`.

**Cost.** A node that is seconds behind with its own work goes on taking clients, slowly, unless another has time.
