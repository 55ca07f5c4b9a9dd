# Waiting for the synchronous standby

Replaced by [920](0920-the-operator-names-the-standbys.md).

**Problem.** Postgres streams a commit before its synchronous standby has it. Delivered at once, it could be taken back by a
failover.

**Options.**

1. `synchronized_standby_slots` makes Postgres wait. It exists only from 17, and the operator has to set it.
2. Poll `pg_stat_replication`. That needs another privilege, and our own copy of the rules for priorities and quorums.
3. Commit something. A commit returns when the standbys have it, and so everything before it.

**Choice.** 3 (cc3468f). When a commit arrives that no such barrier covers, the tailer commits an empty logical message, at most
once in 2 ms. A first copy commits one after taking its snapshot. At 3,000 commits a second on a busy machine, with `fsync`
off and the standby on loopback, from a commit's timestamp to its delivery:

| | p50 | p99 |
|---|---|---|
| no standby, so no barriers | 0.25 ms | 4.7 ms |
| synchronous standby | 2.2 ms | 7.6 ms |

A commit whose wait is cancelled succeeds with only a warning, so a warning fails the barrier.

**The tailer as a standby.** With `synchronous_standby_names = '*'` it would be one. It could avoid that only by never
confirming, which keeps all WAL. So it refuses to run, and says to name the standbys.

**Wrong guess.** Each heartbeat first brought back the setting, which seemed free. The test that sets it to `*` hung: the
heartbeat was waiting for a standby, the tailer itself, and so never returned the setting that explained why. Turning on a standby
that was not yet there would have gone unnoticed in the same way, with commits still being delivered. A connection that never
waits now watches it (ef595fa).

**Failover.** The epoch goes on only if the slot was synced (17 and later), commits were being held back, and the new timeline
branched off after the last version known to have been delivered. The last test catches a manager that dropped the standby
from the setting and then promoted it anyway.
