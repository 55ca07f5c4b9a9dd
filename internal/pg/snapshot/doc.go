// Package snapshot reads the rows that no commit brings: all of them for a Copy, and a hidden table's for a Backfiller.
//
// It promises that a Copy shows exactly the commits up to its version, unless it is a Draft, and that neither keeps a
// migration waiting for longer than one piece takes. Any goroutine may begin a Copy. A Backfiller belongs to one.
package snapshot

import "embed"

// SQL is this package's part of the schema levada. Package install runs all parts in the order of their files' names.
//
//go:embed sql/*.sql
var SQL embed.FS
