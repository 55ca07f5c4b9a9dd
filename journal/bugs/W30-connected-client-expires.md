# W30. A client that stayed connected for too long lost its next write

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A client stayed connected, without writing, while its ledger row was collected or its id passed the horizon. Its next write was answered with `client_expired`, and reported as `unknown`.

**Cause.** Only a hello kept a client's row, or told it to take a new id in good time.

**Fix.** The node asks the same about every connected client 97 times in each `ledger_s`, which is daily by default. Postgres is asked only about ids that are near the end of that time.

**Test.** `TestAClientThatStaysConnectedIsAdmittedAgain`.

**Cost.** One short statement a day for each connected client whose id is over 90 days old.
