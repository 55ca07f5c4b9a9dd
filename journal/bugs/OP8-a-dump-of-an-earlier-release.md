# OP8. An earlier release's dump could not be resumed in place

**Found by.** An independent tester of restores.

**How it showed.** After `pg_restore --clean` of a dump made under `ee4c080f`, every `levada resume` failed on the ambiguous name `levada.fill_next`.

**Cause.** The two releases give that function, and `levada.strayed`, different arguments. So the restore left both, and the script dropped it by name alone.

**Fix.** Before its scripts run, an upgrade drops each function of an earlier release that shares its name with another of Levada's. It knows those by [the list that the real builds have written](OP10-uninstall-after-an-upgrade.md).

Real dumps then showed three more faults. Under installations 25 and 26, the upgrade could not alter `levada.detaching`, which its own event trigger had written.
Under installation 8, later objects kept `pg_restore` from dropping `levada.horizon` and the notes, so the horizon had two rows and every write was stale.

**Tests.** `TestAnUpgradeReplacesAFunctionOfTwoReleases`. `make upgrade` now restores the old build's dump, in place and into an empty database. It was run from installations 8, 12, 25, 26 and 28.

**What failed.** The first fix named the two functions, and was tested without a real dump. Mending only `fill_next` had moved the error to `strayed`.

**Cost.** None.
