# F6. The fault `migrate` could not put back a foreign key

**Found by.** The review of b9051ec.

**How it showed.** A run ended with "the fault went wrong", and no report.

**Cause.** One step drops a column with its foreign key, and adds both again two seconds later. If the workload had deleted a parent row meanwhile, the key could not be validated.

**Fix.** Foreign keys and checks come back as `NOT VALID`. They still hold for every later write.

**Test.** `TestADroppedForeignKeyComesBackAfterADelete`.

**Cost.** None. A unique constraint cannot be added in that way, so two equal values that are inserted in those seconds would still fail the step.

**Checked independently,** by reading. The fault is no checker, and draws the same columns and runs the same steps. Levada reads `convalidated` only for `NOT NULL`, which comes back as before, so a node sees the same migration. The test now also fails if the column is no longer drawn.
