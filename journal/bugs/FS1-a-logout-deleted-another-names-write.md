# FS1. A logout deleted another name's queued write

**Found by.** An independent tester of the fixes to devices. No release had it.

**How it showed.** A busy tab made a write while a tab of another name logged out. `queued` gave `true`, and the write was never sent. A client in memory lost its pending writes too.

**Cause.** [The fix of TE5](TE5-a-logout-wipes-one-name.md) found the queue empty in one transaction, and deleted the database afterwards. It also ended every client, wherever its writes were.

**Fix.** A logout only drops another name's rows, in one transaction. It does not end a client of another name that has a write which is not on the device.
We did not try to empty the whole database in that transaction: a tab that still runs numbers its writes by the state that it has read.

**Tests.** "deletes no database of another name" and "drops no write that another name has only in memory", in packages/client/test/other-names.test.ts.

**Cost.** More of TE5 is open. Another name's queries and claims always stay, and a client that is not ended keeps its rows.
