# DEV4. `POST /write` answered with the tenant's id as the new row's

**Found by.** An independent tester of devices.

**How it showed.** The key was `(org, id)`, and an insert gave neither. `ids` had the default of `org`.

**Cause.** The first integer column that the row lacked was taken for its id.

**Fix.** Of several lacking columns, only one with a sequence is. If none has a sequence, the answer has no id.

**Tests.** `TestAPlainWriteOutlastsItsCallerAndAnswersWithItsRowsOwnID`.

**Cost.** None.
