# U120. A node of a cloned server closes tables in the original (open)

**How it shows.** Staging is made from production's files, and has a later `levada apply`. One of its nodes is started with production's URL. Production's tables whose entries differ are closed until a `levada apply`. Nothing leaks.

**Found by.** The developer who fixed [O144](O144-a-staging-node-changed-production.md).

**Cause.** The clone has production's system identifier and OIDs. To that node, production looks exactly like its own server with the disk put back to before the apply.

**What was considered, and not built.** The timeline does not tell the two apart, since a backup from before a failover has an earlier one too. A server that has run since before the apply cannot have had its disk put back, but it may be a promoted standby, or have been restored with its memory. A wrong guess that way serves loose rules, which is worse than a refusal.

**Test.** `TestALaterConfigurationOfAClonedServerClosesNothingInTheOriginal`, expected to fail.
