# U64. A former primary that came back was followed again

**Found by.** A tester of an earlier fix.

**How it showed.** The URL listed two hosts, and Levada had followed a failover to the second. The first was started again as a primary. Every new connection reached it, so the next tailer read a database that lacked the writes saved since the failover.

**Cause.** Of several hosts, a connection took the first that was not in recovery. Only a running tailer compared timelines.

**Fix.** A process remembers the latest timeline that it has reached through a URL, and passes over a primary at another address that is on an earlier one (`pghosts.ChoosePrimary`). At its first connection it asks every host, and takes note of one
whose `levada.epoch` is on that host's own timeline, which shows that a tailer has followed it.

**Test.** `TestAFormerPrimaryThatComesBackIsNotFollowed`.

**Cost.** With several hosts, each connection takes one more query, and a process's first waits up to a second for a host that is silent. To go back to the former primary on purpose, the operator takes the other out of the URL; the error says so.

**What Levada cannot know.** If the old primary never stops, the two servers are exactly as they would be had the standby been split off for a test, and the app, with the same URL, stays on the first too. A process that starts while
only the former primary answers finds what it would if there had been no failover.

A backup that is restored at another address, onto an earlier timeline than a running process has reached, looks like a former primary while the new one is down. It is refused until that process is restarted.
