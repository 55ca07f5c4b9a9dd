# DV4. A tab that went on in memory erased the rows beside a healthy leader

**Found by.** An independent tester of the TypeScript client.

**How it showed.** A following tab could not store a write. The leader synced on with no error, and the next visit had no rows offline.

**Cause.** A tab in memory deletes the stored rows, and told nobody. The leader then added to a log that had no start.

**Fix.** The tab tells the others. Whichever leads stores the rows again once it is online, since before then its rows may be older than those that were shown. The same follows another tab's drain, which also deletes the rows.

**Tests.** "the leader stores the rows again that a tab in memory has deleted" in packages/client/test/other-tabs.test.ts.

**Cost.** A tab that takes the lead later may store the rows once more than is needed.
