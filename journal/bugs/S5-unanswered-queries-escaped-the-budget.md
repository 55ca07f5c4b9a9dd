# S5. Queries that had no answer yet escaped their user's budget

**Found by.** The review of b9051ec.

**How it showed.** One hello with 300 declared ranges of 40,000 rows made a node grow by 1.9 GiB, where a user may have 128 MiB.

**Cause.** Rows were counted only just before a patch. A group gets none until all the queries of its hello are ready, nor while its socket is busy. The second bound, on a user's memory,
grew with the machine, and was looked at only when the whole node had grown, so others who left could hide a user's growth.

**Fix.** Once a user's views take more memory than `user_mib`, each query that becomes ready leads to an audit, although no patch can be made (`patcher.auditAhead`). It is the audit of a patch: of readable rows, at one committed
version, and it refuses the largest new query. The group's task is then queued as upkeep, since it otherwise stood behind all the hydrations that the group had asked for.
What no audit sees, such as rows that grow behind a blocked socket or a new token, is bounded by four times `user_mib`. That bound no longer grows with the machine, and is looked at whenever users have been charged for a sixteenth of it more.

**Tests.** `TestUnansweredQueriesAreChargedToTheirUser`, `TestQueriesCountAgainstTheirUserAsTheyBecomeReady` and `TestAUsersMemoryIsBoundedThoughOthersLeave`. The same hello now makes the node grow by 320 to 400 MiB on 5 cores, with the collector's slack, and by up to 480 with 32 workers, each of which reads one range.

**Cost.** On a machine of over 16 GB, a user whose views take over four times `user_mib` is now refused as on a smaller one. Hidden rows can decide when an audit is made, but not what it finds.

**The attack on the fix.** The original reproduction holds. In ten runs on busy cores the node of the end-to-end test grew by 158 to 204 MiB, against its bound of 512. The test of the refusals' advice had stopped reaching the refusal for four times `user_mib`, and now has a case for each.
