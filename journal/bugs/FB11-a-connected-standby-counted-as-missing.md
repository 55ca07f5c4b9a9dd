# FB11. After a restart of the primary, a connected standby counted as missing

**Found by.** An independent tester of the fix of [N5](N5-a-former-primary-confirmed-a-write.md), which caused it.

**How it showed.** All sync stopped after a clean restart, if a synchronous standby without a slot had once lost its link silently, or had since been given a slot.

**Cause.** The wait for a restarted primary's standbys asked for as many connections as that name had ever had at once, dead ones included.

**Fix.** A synchronous standby is back when its name is connected.

**Test.** `TestASynchronousStandbyThatIsConnectedIsNotMissingWhateverItWasBefore`.

**Cost.** Undeclared synchronous standbys that share a name and have no slots cannot be told apart.
