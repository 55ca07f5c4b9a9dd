# O305. An earlier release's installation could not be removed

**How it showed.** `levada uninstall` refused, and called Levada's own function `levada.before_insert` an object that is not Levada's.

**Found by.** A tester of the operator's tools.

**Cause.** It finds the names of Levada's objects in the installation's scripts. Of a list in `DROP FUNCTION`, it took only the first.

**Fix.** It takes them all. The test is `TestUninstallingRemovesTheFunctionsOfEarlierReleases`.

**Cost.** None.
