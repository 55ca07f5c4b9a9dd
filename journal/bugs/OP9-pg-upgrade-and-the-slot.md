# OP9. `pg_upgrade` from Postgres 17 refused to run

**Found by.** An independent tester of the operator's tools.

**How it showed.** After Levada and Postgres were stopped, `pg_upgrade` said that Levada's slot had not consumed the WAL.

**Cause.** From version 17, `pg_upgrade` refuses any slot with a commit left to read. The manual had no procedure, and did not mention the slot.

**Fix.** docs/upgrading.md has the procedure, which drops the slot. No code has changed. To confirm the slot at a node's stop would not do: any later commit of the app brings the refusal back, and `levada resume` replaces the slot anyway.

**Tests.** `TestPostgresIsUpgradedAsTheGuideSays` takes the step from the page itself. The tester's script lacks that step, so it still shows the refusal, as it would for any logical slot with a commit left to read. The procedure was run once by hand, from Postgres 17 to 18, and a write was saved afterwards.

**Cost.** One more step.

**What failed.** We built a last run for a lone node that stops. After its records were written, it took the slot again, committed nothing but two heartbeats, stored them and confirmed them at once.
The record of that confirmation went to an unlogged sequence, since it would otherwise be one more commit. `pg_upgrade` still refused, in three of three runs.
From Postgres 17, every delivery follows a look at the catalog, and the record of that look is a commit, so that it outlasts a crash. So one commit always lies behind the last version.
To confirm past it would leave the slot beyond all that a tailer has durably recorded. After a crash that looks like a slot which somebody has moved, and costs a new epoch. We undid the attempt.
