# O404. `levada dev` did not survive a reset of its database

**How it showed.** A developer dropped the database under a running `levada dev`, made it again and migrated it. `levada dev` exited with "this log carries the changes of another database", and so did every later start until its folder was emptied.

**Found by.** A tester. The last release has this bug too.

**Cause.** `levada dev` saw the new tables and applied its file at once. That installed the schema `levada` under a new database id. The node would have used the old one, but waits a second for the catalog to rest.

**Fix.** `levada dev` applies nothing while the schema is missing. The node installs it, and the file is applied after that.

**Test.** `TestAReloaderLeavesInstallingToTheNode`.

**Cost.** The node waits for every table that it was syncing. If the reset leaves one out for good, `levada dev` must be started again, and says so.
