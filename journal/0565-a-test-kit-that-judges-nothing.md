# 565. A test kit that judges nothing

**The problem.** Rules are the most dangerous code that an app gives Levada, and an app had no way to test them.

| option | verdict |
|---|---|
| Evaluate the rules in TypeScript, over rows in memory | Not built. It would start at once, but it would be a sixth evaluator, and the one that says "this is safe". It would have to copy the treatment of unusable claims, the columns that are protected by default, collations, triggers and constraints. |
| Translate the rules to SQL, and run that in the app's test database | Not built, for the same reason. |
| A real node on a throwaway database | **Chosen** (54be08e). |

A hidden command, `levada sandbox`, makes the database and the node, and removes them when its input ends. So nothing is left even when the tests' process is killed, which matters because a forgotten replication
slot fills a disk. It never uses the app's own database: rules are stored in Postgres, so a test would change them for the developer's running node.

It is fast enough for unit tests. With one small table, on a shared machine, a sandbox with a private Postgres starts in 1.3 s, and a read or a write takes a median of 11 ms.

**A test must never poll.** "Ben cannot read this row" would pass on a node that had not yet heard of the row. So before each read the user's client makes a write that changes nothing, and waits for it to be
settled, which happens only in a patch that has every earlier commit. A signed-out client cannot write, so it connects anew until its version has reached that of such a write. For the same reason a malformed write
throws: a misspelt column must not pass for a denial.

**Two wrong guesses.** I first made a new client for each question, so that nothing could carry over between tests. But a node lets one user connect only 256 times in two minutes, which would have slowed a large suite.
And I first used a write to a missing table as the barrier. Each read then took 250 ms, because a node waits for news from Postgres before it says that a name does not exist. It now uses the client's `catchUp` (4dcce1a).
