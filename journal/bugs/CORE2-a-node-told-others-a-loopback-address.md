# CORE2. A node told the others to reach it at 127.0.0.1

**Found by.** An independent tester of histories.

**How it showed.** On machines whose own name has a loopback address, most clients had no spare. Which nodes were hit changed with each restart.

**Cause.** A node told the address from which it dialed the log, and may have dialed its own server. One with a loopback `--listen` had its peer port there too.

**Fix.** It tells its `--name`. A further node takes its address towards a server on another machine. If the log is on other machines, the peer port is not on loopback by default.

**Tests.** `TestANodeIsReachedByItsNameAndNotByTheAddressFromWhichItDials`, `TestANodeBehindALocalProxyStillListensForOtherMachines`.

**Cost.** Behind a local proxy, the peer port is now open on every address.
