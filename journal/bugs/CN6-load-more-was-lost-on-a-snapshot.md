# CN6. `loadMore` was lost while a list showed its snapshot

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** An endless list on a server-rendered page stayed at one page.

**Cause.** The live list was still empty, and so forgot the call. It also forgot one while a delete on its last page was pending, and then said that it had no more.

**Fix.** The binding tells the list that its first page is full. A list judges its last page by the node's rows too.

**Tests.** "a list that still shows its snapshot loads more once it can" in packages/client/test/snapshot.test.ts, and "a list has more while a delete on its last page is pending" in pages.test.ts.

**Cost.** A last page that is not full is computed a second time when it changes beside a pending write.
