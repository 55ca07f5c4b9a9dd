# NAT6. A new app crashed on its older store

**Found by.** An independent tester of the native clients.

**How it showed.** After a release that added a required column, the updated app's first result had stored rows without it, and threw before it could sync.

**Cause.** As NAT5: the core answered from the stored schema.

**Fix.** Until a node has answered, rows that do not fit are left out of the partial result. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** The device `stored` of `TestPhoneInDartLivesThroughMigrations`, after each migration that is undone.

**Cost.** An updated app shows none of that table until it has been online once.
