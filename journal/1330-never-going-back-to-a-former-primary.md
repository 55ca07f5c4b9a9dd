# 1330. Never going back to a former primary

**The problem.** A primary that comes back after a failover lacks saved writes, and nothing in it says so. Nodes and clients went back to one
([N5](bugs/N5-a-former-primary-confirmed-a-write.md), [HS9](bugs/HS9-a-client-was-taken-back-to-before-a-failover.md)).

**The decision.** There are two rules.

1. **Who knows a later timeline refuses an earlier one,** at any address, until `levada resume` has been run there. That command raises a number in the database.
   A promoted standby inherits the number, so a higher one on the earlier timeline was set after the failover. A node keeps the timeline and the number in its folder.
2. **Who knows nothing goes by the standbys.** A failover begins by stopping the primary, and the promoted standby never returns to it. So a tailer does not follow a
   restarted primary while a synchronous standby is away. An awaited standby already stops every delivery.

**Turned down.**

| option | why not |
|---|---|
| A longer first survey of the hosts | It still fails open. |
| Letting a timeline fall at the same address, as before | A name or a proxy can lead back to the old primary. |
| Telling a restore from a former primary by its missing slot | A cold copy has the slot, and an operator may have dropped a former primary's. |
| Applying the second rule only while a host of the URL is silent | Built first. It left out a URL with one stale name. |
| Comparing start times | The old primary restarts after the standby did. |

**Cost.** Under `ANY 1 (a, b)`, a restart of the primary while one standby is down stops sync until the operator forgets that standby. A backup of files from before a failover needs `levada resume`.

**What is left.** Under a quorum, an old primary that was never stopped, and still has a standby, is believed by processes that cannot reach the new one.
