// Package tail owns the replication slot. It mints epochs, decodes the stream, and keeps the publication to what is wanted.
//
// It promises that every Tail of an epoch gives the same ops for the same version, and ends no commit before the fence has passed
// it. A row goes from Tail.receive through the slotReader and its decoder to Tail.Next. Each type says which goroutine uses it.
package tail

import "embed"

// SQL is this package's part of the schema levada. Package install runs all parts in the order of their files' names.
//
//go:embed sql/*.sql
var SQL embed.FS
