# E34. A resume that was never finished cost its user nothing

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** By reading. Only a hello that reached the engine counted against a user's joins. One whose digest does not fit has its record read from Postgres, is asked for its content, and can hang up, without limit.

**Fix.** A resume that fails counts as a join. The test is `TestAResumeThatIsNeverFinishedCountsAsAJoin`.

**The attack on the fix.** A resume that succeeded, and hung up before it joined the engine, was still free. Now every resume that does not end in the engine counts (`TestAResumeThatEndsBeforeItsTurnCountsAsAJoin`).

**Cost.** A client that loses its connection during a resume, or is turned away after it, uses one of its user's 256 joins in two minutes.
