# OP10. An upgraded installation could not be uninstalled

**Found by.** An independent tester of the operator's tools.

**How it showed.** In a database that `ee4c080f` had first installed, `levada uninstall` took `levada.before_update` for the app's, and refused.

**Cause.** Uninstalling drops what the scripts name. An upgrade leaves `before_update` and `trigger_sets`, and no script named them any more.

**Fix.** An object is Levada's if this release's scripts declare it, or if `released.txt` has its exact signature. Nobody keeps that file by hand: the upgrade test writes it from the catalog of each real build, and fails if a build makes anything that it lacks.

**Tests.** `TestUninstallingRemovesTheFunctionsOfEarlierReleases`. `make upgrade` uninstalls after each restore, and a restored dump that was never resumed. It was run from installations 8, 12, 25, 26 and 28.

**Cost.** One command after each release.

**What failed.** The first fix listed the two names by hand. On paper: to drop them in the upgrade would break that release's running nodes. To mark Levada's objects helps only from now on, and to take all that the schema's owner has made there would take the app's objects too.
