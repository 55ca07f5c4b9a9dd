# O304. Writes were rejected while Levada's role lacked a membership

**How it showed.** A roles tool revoked the tables' owner from Levada's role, and granted it again 6 s later. Every row write in between was rejected for good as `forbidden`, and `levada status` said that all was well.

**Found by.** A tester of the operator's tools.

**Cause.** Any "permission denied" of Postgres's counted as the write's fault.

**Fix.** A write waits if Postgres denies the statement that locks its table and looks at those that its rule reads. If Postgres denies the change itself, the write runs once more, and then waits unless the role has the rights of the table's owner. The status names the waiting write and the `GRANT`. The tests are `TestAWriteWaitsWhileTheRoleLacksTheRightsOfItsTablesOwner` and `TestAWriteThatTheOwnerMayNotMakeIsStillRejected`.

**Cost.** A write that even the owner may not make takes one more attempt before it is rejected. A denial inside a trigger is still a rejection, because how often a write runs must not depend on hidden rows.
