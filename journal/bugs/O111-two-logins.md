# O111. An epoch under a second login locked out the first

**How it showed.** Credentials were rotated between the role `levada` and a member of it. After an epoch under the member, the first role started cleanly. At the next new epoch it repeated "must be owner of publication levada", and sync stopped.

**Found by.** A tester of the operator's tools.

**Cause.** Each mint drops the publication and makes it again, so it belonged to the login of the last mint. Nothing checked its owner.

**Fix.** A mint gives the publication to the owner of the schema `levada`, if Postgres lets it. A start and `levada doctor` report a publication that this role could not drop, with the statement that mends it. The tests are `TestLoginsMayTakeTurnsToMint` and `TestAPublicationOfAnotherRoleIsReportedWithItsFix`.

**Cost.** A node that would have worked until the next epoch is now refused at its start. What an installation makes still belongs to the login that ran it, so run it as the role that the logins share. So did what an upgrade makes, until O301 was fixed.
