# S3. One user ran up everybody's debt of bytes

**Found by.** The review of b9051ec.

**How it showed.** One user sent long messages and hung up, for 15 s. After it had gone, an honest user's writes of 1.2 MB took 39 s, and a large hello was refused.

**Cause.** A sender borrowed a whole message from the shared rate, however far that was in debt, and the debt stayed when it hung up.

**Fix.** A user borrows on one socket at a time, for at most 1 MiB, and a socket that closes gives back what it has not waited for (`meter.pay` in internal/gateway).
This was done before the test was adopted.

The rate of writes had the same flaw: one write of many operations put it seconds in debt, which every other busy writer waited out. A user now borrows 300 ms of a pool at a time (`TestALongWriteDelaysOtherWritersOnlyBriefly`).

**Test.** `TestOneUsersByteDebtIsItsOwn`, which failed at b9051ec, and `TestAUserWhoHangsUpLeavesNoDebtInThePool`. The first allows the honest writes 5 s by `timeOnIdleMachine`, which does not count time that other load takes.

**Cost.** None that was measured.
