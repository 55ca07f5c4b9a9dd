# FJ1. A standby behind a silent partition counted as present

**Found by.** An independent tester of failovers.

**How it showed.** Under `ANY 1 (a, b)`, the link to a dropped packets, and a was promoted. A client saved a write there, and was then led to the old primary's node.
That took the write out of its query, and reported its next write saved.

**Cause.** The fix of [N5](N5-a-former-primary-confirmed-a-write.md) asked only whether Postgres lists each synchronous standby. It lists a dead connection until `wal_sender_timeout`.

**Fix** (`ConfirmPrimary`). For a client of another server, every synchronous standby must flush a commit that is made after the question. Other clients ask apart, and so do not wait behind it.

**Tests.** `TestASilentStandbyOfAQuorumLeavesThePrimaryInDoubt`.

**Cost.** Such a client waits for the slowest synchronous standby, and tries again if that takes over 5 s.

**Without `pg_read_all_stats`** a role cannot see how far a standby without a slot has come, and that one still counted while Postgres listed it. Such a client now waits for the grant, which the log and `levada status` ask for.
A sole synchronous standby needs no grant, since every commit waits for it. See `TestASilentStandbyThatTheRoleCannotMeasureLeavesThePrimaryInDoubt`.
