# O301. An upgrade by another login locked out the nodes

**How it showed.** A new release's `levada apply` was run with an administrator's URL. It printed "Applied", and all sync and writes stopped for good, with "permission denied for table applied". Two logins that shared a role did the same to each other.

**Found by.** A tester of the operator's tools.

**Cause.** The tables and functions that an upgrade makes belonged to the login that ran it.

**Fix.** An upgrade ends by giving what its login owns in the schema `levada` to the owner of `levada.meta`. So does the installation of the ledger's functions. Running the upgrade as that role was not chosen, since it would fail on what an earlier upgrade has left to another login. The test is `TestAnUpgradeByAnotherLoginLeavesEverythingToTheOwner`.

**Cost.** None. A login that Postgres does not let act as that role keeps its objects, as before. A first installation still belongs to the login that made it.
