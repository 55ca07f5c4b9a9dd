# OP8. An earlier release's dump could not be resumed in place

**Found by.** An independent tester of restores.

**How it showed.** After `pg_restore --clean` of a dump made under `ee4c080f`, every `levada resume` failed on the ambiguous name `levada.fill_next`.

**Cause.** The two releases give that function, and `levada.strayed`, different arguments. So the restore left both, and the script dropped it by name alone.

**Fix.** The script drops each function of those names that the catalog shows in the schema. `installVersion` is 29.

**Test.** `TestAnUpgradeReplacesAFunctionOfTwoReleases`.

**What failed.** Mending only `fill_next` moved the error to `strayed`.

**Cost.** None. Other functions are still dropped by name, so one whose arguments change needs the same treatment.
