# RVE5. A page that ended at a numeric such as 1e-1500 repeated a row in Dart

**Found by.** An independent tester of pages and of the repairs to names.

**How it showed.** The pages were 1, 2, 2, 3.

**Cause.** The short values near such a number were bare JSON numbers, which the host read as doubles.

**Fix.** They are strings.

**Tests.** `TestTheValuesNearALongNumericAreNoDoubles`.

**Cost.** None.
