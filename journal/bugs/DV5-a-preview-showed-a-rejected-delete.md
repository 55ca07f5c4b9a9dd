# DV5. A preview showed a rejected delete again

**Found by.** An independent tester of the TypeScript client.

**How it showed.** One visit deleted a row and missed the rejection. The next reported it. The third began by showing the list without that row.

**Cause.** The preview was taken from lists that had pending writes on top.

**Fix.** It is taken only while the tab shows just the stored rows.

**Tests.** "a rejected delete is not shown again" in packages/client/test/preview.test.ts.

**Cost.** None to speak of.
