# 2321. Two proofs that no migration is hidden

**The problem.** A commit that waits for a synchronous standby is in the WAL, but no snapshot shows it. If it is a migration, a tailer that looks at the catalog would miss it, and deliver later commits under the old schema.
A role without `pg_read_all_stats` cannot see what another role's session waits for. So the tailer [committed under `remote_apply`](bugs/U35-another-roles-migration-and-a-standby.md) whenever such a session held a migration's lock, since Postgres releases commits in order.

Neon's storage is a synchronous standby that reports what it has applied only every ten minutes. On an imitation, a migration of two seconds stopped all sync for as long as we watched, 30 s, and the log said nothing.

## The options

1. **Commit under `on`.** That does not outwait a migration that has asked for `remote_apply`, which was the original bug.
2. **Ask `pg_xact_status`.** It answers "in progress" until snapshots show the commit.
3. **Require the grant.** Installations that work today would stop.
4. **Wait for the migration to end.** That is exact, but an index that takes an hour would stop sync for that hour, also where the standby replays at once.
5. **Take whichever of the two proofs comes first.** Chosen. The commit runs on a connection of its own, which is ended if the migration finishes first. A session that waits for a lock has not committed, so it is left out. After 2 s the log names the grant.

That alone would still stop sync on Neon during a migration. So the event trigger also writes a transactional message at the start of `ALTER TABLE`, `CREATE TABLE`, `CREATE INDEX` and `ALTER TYPE`, and takes an advisory lock, which every role can see.
The commit of such a transaction is in the stream, and the tailer already waits until snapshots show each commit of the stream. It needs neither proof. The trigger does this only where Levada's role lacks the right, and a standby is synchronous.

## What remains

Without `pg_monitor` and without that announcement, commits wait for the migration or the standby's replay, whichever is sooner. Each look during that time costs a login.
