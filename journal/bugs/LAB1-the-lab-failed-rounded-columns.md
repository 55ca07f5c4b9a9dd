# LAB1. The lab failed every app whose times are in milliseconds

**Found by.** An independent tester of the lab.

**How it showed.** With `timestamp(3)`, a run ended with "it was shown unlike its replica and pending writes".

**Cause.** Clients round a pending value to its column, and the checker did not.

**Fix.** The checker has Postgres cast each pending value to its column's decimals or length. It shares no code with the clients, and now also blames one that does not round.

**Tests.** `TestAPendingValueMustBeShownAsItsColumnWillStoreIt`.

**Cost.** One query for each distinct pending value of such a column.
