# OP10. An upgraded installation could not be uninstalled

**Found by.** An independent tester of the operator's tools.

**How it showed.** In a database that `ee4c080f` had first installed, `levada uninstall` took `levada.before_update` for the app's, and refused.

**Cause.** Uninstalling drops what the scripts name. An upgrade leaves `before_update` and `trigger_sets`, and no script named them any more.

**Fix.** Uninstalling names them too. To drop them in the upgrade would break that release's running nodes, and to drop all that the schema holds would take the app's objects.

**Test.** `TestUninstallingRemovesTheFunctionsOfEarlierReleases`.

**Cost.** None. The list is kept by hand, so a function that a later release retires must be added.
