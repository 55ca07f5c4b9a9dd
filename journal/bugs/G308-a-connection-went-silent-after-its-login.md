# G308. A write waited without end for a connection that went silent just after its login

**Found by.** A tester.

**How it showed.** A proxy swallowed a new connection of the write pool at its first statement. That write, and its client's later ones, were still pending after 90 s. If it was the watchdog's connection, the node reported Postgres as lost for good.

**Cause.** The driver's timeout covers only the login, and the watchdog only attempts. `SET search_path` runs between the two.

**Fix.** That statement has the same timeout as the login.

**Test.** `TestAConnectionThatGoesSilentAfterItsLoginIsGivenUp`.

**Cost.** None that we know of.
