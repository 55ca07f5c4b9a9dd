# OP4. A dead connection counted as a second server

**Found by.** An independent tester of the operator's procedures.

**How it showed.** A declared standby without a slot lost its power, and was back before Postgres had noticed. All sync then waited for a second server of that name.

**Cause.** Two connections at once overrode the operator's count for good.

**Fix** (`seeName`). They override it only once both have reported WAL that was written after the later one came. Until then, commits wait for as many of the furthest connections as the operator has said.

**Tests.** `TestAConnectionThatAServerHasLeftBehindIsNeitherAwaitedNorCounted`. In `TestOnlyTheOperatorCanSayThatTwoConnectionsAreOneServer`, the two real servers now report a commit.

**Cost.** If the operator's count is too low, and the declared server is cut off just as its namesake first connects, only the namesake is awaited.
