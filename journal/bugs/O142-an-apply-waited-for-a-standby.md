# O142. An apply waited for a standby although a failover may lose writes

**How it showed.** With `failover_may_lose_writes` and a standby that was away, `levada apply` failed after 30 s, and advised that very setting.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** The command, which has waited for standbys since the fix of O10, never passed the setting on.

**Fix.** It does. This costs nothing.

**Test.** `TestAnApplyWaitsForNoStandbyIfAFailoverMayLoseWrites`.
