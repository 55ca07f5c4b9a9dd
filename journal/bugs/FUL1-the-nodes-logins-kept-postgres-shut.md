# FUL1. The nodes' own logins kept a busy Postgres shut

**Found by.** An independent tester of the full size.

**How it showed.** After a failover to a server whose core the app kept full, no client of 24 nodes saw a commit for as long as that load lasted. The app's own logins took up to 26 s.

**Cause.** Every caller gave up on its login after a fixed time, and dialled again. Postgres forks for each all the same, so nine in ten forks were wasted, and the queue never shrank.

**Fix.** One package makes the logins. Each outlives its caller and serves the next, and questions keep a connection while logins are dear ([3340](../3340-a-login-outlives-its-caller.md)). All clients then had the commit after 22 s.

**Tests.** `TestTheNodesOwnLoginsDoNotKeepThemFromABusyNewPrimary`, the seeded `TestManyProcessesLeaveASlowServerTimeForItsLogins`, and the lab's fault `busy-postgres`.

**Cost.** A process stays with the host that was last the primary, and a call just after a refusal waits for 0.25 to 4 s.

**What failed.** The first fix left out the tailers that stand by in each node, which logged in for each try at the slot.
