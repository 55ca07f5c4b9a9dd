# USR3. The newest build was told to update

**Found by.** An independent tester who built an app from the manual.

**How it showed.** After a release that added a column, each device set `status.outdated` until its first patch, and offline for good.

**Cause.** The app's schema was compared with the stored rows' layout, which was the older of the two.

**Fix.** The comparison counts only once a node has updated the rows during this run, or for this build. The stored state names the schema of the app that had the last patch. The Go client already waited for a node's answer.

**Tests.** packages/client/test/newer-app.test.ts.

**Cost.** An old app whose rows an earlier release stored learns that it is outdated only at its next patch.
