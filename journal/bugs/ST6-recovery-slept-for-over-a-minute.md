# ST6, HS12. Recovery slept for over a minute

**Found by.** Two independent testers, of the node's storage and of the cluster.

**How it showed.** After a full disk had room again, clients waited for up to 75 s.

**Cause.** The pause between tries grew to 45 s, and the first try could fail on an error that the store had kept.

**Fix** (internal/follow/backoff.go). The follower's three loops share one back-off. Its limit is derived from the promised 30 s, so that two pauses take at most half of that.

**Tests.** `TestTwoTriesFitInHalfThePromisedTimeHoweverLongAFaultHasLasted`. In the testers' cases, ten nodes were current after 4 to 14 s.

**Cost.** A copy or a repair that keeps failing is tried about every 5 s, in place of every 30.
