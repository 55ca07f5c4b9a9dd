# E34. A resume that was never finished cost its user nothing

**How it showed.** By reading. Only a hello that reached the engine counted against a user's joins. One whose digest does not fit has its record read from Postgres, is asked for its content, and can hang up, without limit.

**Fix.** A resume that fails counts as a join. The test is `TestAResumeThatIsNeverFinishedCountsAsAJoin`.

**Cost.** A client that loses its connection during a resume uses one of its user's 256 joins in two minutes.
