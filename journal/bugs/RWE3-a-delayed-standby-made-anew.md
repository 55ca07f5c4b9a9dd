# RWE3. A delayed standby that is made anew after a restore stops sync

This bug is open.

**Found by.** An independent tester of the last repairs.

**How it showed.** Files were restored, and an awaited standby with `recovery_min_apply_delay` was made anew under its former slot's name. No commit reached a client.

**Cause.** A standby that was known before a restore counts only once its replay has moved ([ADM10](ADM10-a-standby-of-an-undone-history.md)). This one has the same name, and its replay stands still for its delay.

**Tests.** `TestADelayedStandbyThatIsMadeAnewAfterARestoreHoldsUpNoCommit`, which is expected to fail.
