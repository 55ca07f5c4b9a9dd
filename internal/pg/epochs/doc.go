// Package epochs owns levada.epoch: which line of commits is current, whether a copy belongs to it, and the lock under which
// its slot is made, dropped or taken. Only package tail mints an epoch, but anyone may end one.
//
// It promises that an epoch which has ended is never current again. All its state is in Postgres, so any goroutine may call it.
package epochs

import "embed"

// SQL is this package's part of the schema levada. Package install runs all parts in the order of their files' names.
//
//go:embed sql/*.sql
var SQL embed.FS
