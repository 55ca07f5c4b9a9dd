# APP2. Beside a narrower list, a form's good edit was rejected at random

**Found by.** An independent tester of apps.

**How it showed.** In Dart, a form was saved with nothing changed, and then with a new report. The second write was `changed` in 15 of 16 launches.

**Cause.** Only the first result that had the row was compared with the form's, and a map's order chose that.

**Fix.** The latest result that equals the form's row counts, unless it is older than that row.

**Tests.** `TestAFormFindsItsRowAmongSeveralResults`.

**Cost.** None.
