# HS2, OP11. A primary that hung was not passed over

**Found by.** Two independent testers, of the cluster and of the operator's procedures.

**How it showed.** A failover from a frozen primary took over 30 s, and a restarted node never became ready.

**Cause.** Only a failed dial marked a host as silent. A frozen machine's kernel still accepts, so each connection lost its whole timeout.

**Fix** (internal/pg/pghosts). A login that is given up marks the host too. It is passed over once another has proved to be the primary, and a patient connection in the background finds that out, or that the host is back.

**Tests.** `TestACallerWithAShortDeadlineGetsPastAHostThatHangs`. In one run of the tester's case, clients were current after 3 s, and the restarted node was ready after 10 s.

**Cost.** One more connection attempt at a time while a host hangs.

**Turned down.** Passing over every slow host at once. That would shun an overloaded primary, or lead to a standby that was split off for a test.
