# G103. A replication origin's times made current nodes look days behind

**How it showed.** Commits were made with the timestamp of a replication origin, as a logical subscriber makes them. A node that was fully current told its clients that it was three days behind. No answer was wrong or late.

**Found by.** A tester of the core.

**Cause.** Postgres's stream gives the origin's timestamp as the time of such a commit. The node took every commit's time for the moment at which its copy was Postgres's, and one from the future for a sign that Postgres's clock had been set.

**Fix.** Only a heartbeat, which Levada commits itself every 250 ms, is believed outright. Any other commit can only move that moment forward, and no further than now.

**What lost.** Having the tailer replace the time. Every tailer must give a commit the same time, since nodes tell forked histories apart by it.

**Test.** `TestBehindIgnoresTheTimesOfAReplicationOrigin`.

**Cost.** None for ordinary commits. Among commits with an old timestamp, the lag is overstated by up to the gap between heartbeats. One from the future hides any lag until the next heartbeat in the stream.
