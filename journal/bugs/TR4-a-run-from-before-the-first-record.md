# TR4. A restart doubted the runs from before an upgrade

**Found by.** An independent tester of the operator's tools.

**How it showed.** A device was offline across a restart of Postgres, the upgrade from `ba107268`, and another restart. Its mutator was rejected as `missing_id`.

**Cause.** The upgrade records only the last run. Every version of an earlier one counted as beyond that run's end.

**Fix.** A basis without a line, from a run that began before the first record, is judged by its version, as one of the first recorded run.

**Tests.** `TestARestartDoubtsNoRunFromBeforeTheFirstRecord`.

**Cost.** See [1630](../1630-a-cut-that-lost-nothing.md).
