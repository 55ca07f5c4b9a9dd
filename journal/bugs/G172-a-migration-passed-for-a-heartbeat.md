# G172. A migration passed for a heartbeat

**How it showed.** A synced table was altered in a commit that had a replication origin's timestamp. A current node then said that it was three days behind: for a moment if the time was old, and for seconds if it was in the future.

**Found by.** A tester of the fix of G103.

**Cause.** A node believes the time of a commit without ops, which it takes for a heartbeat. The store looked for those after it had taken the migration out of its commit's ops.

**Fix.** It looks at the commits as they were given. Nor does it count an empty last piece of a large commit.

**Test.** `TestAMigrationIsNoHeartbeat`.

**Cost.** None.

**What is left** is [G145](G145-notes-pass-for-heartbeats.md).
