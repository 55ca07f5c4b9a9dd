// Package schema owns the notes in which Postgres describes the synced tables, and the State that follows from them: which
// columns are served, which are backfilled, and under which ids.
//
// It promises that the same notes in the same order give the same State in every process. A draft belongs to one goroutine.
// Once sealed it never changes, and any goroutine may read it.
package schema

import "embed"

// SQL is this package's part of the schema levada. Package install runs all parts in the order of their files' names.
//
//go:embed sql/*.sql
var SQL embed.FS
