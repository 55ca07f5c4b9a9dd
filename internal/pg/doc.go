// Package pg is the way to the app's Postgres: the connection with Levada's settings, and the errors and plain data that the
// packages below it share. Each of those owns one job, and imports only those before it:
//
//	cell      values and their types
//	schema    what the catalog's notes make of the synced tables
//	epochs    which line of commits is current, and who may have the slot
//	snapshot  the rows that no commit brings: first copies and backfills
//	tail      the commits, from the slot to the fence
//	install   the schema levada, and the configuration in it
//	restore   levada pause and levada resume
//	inspect   questions that change nothing, for levada doctor, status and init
//
// Together they promise that within an epoch, a snapshot.Copy and the commits after its version, as any tail.Tail gives them,
// add up to exactly the rows that Postgres has, under the schema of each version. A lost slot leaves a gap, which shows in
// Tail.Start. Whatever else would break that promise ends the epoch, and the next Tail mints another.
//
// Any goroutine may use a DB. It has no connection between calls, so a thousand idle nodes cost Postgres nothing.
package pg
