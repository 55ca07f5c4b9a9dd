// Package cell turns Postgres's types into a row's, and its values into cells.
//
// It promises that a value gives the same cell, or the same error, in binary and as text, so that the stream, a first copy and
// a backfill agree. Only a Charset has state.
package cell

import "embed"

// SQL is this package's part of the schema levada. Package install runs all parts in the order of their files' names.
//
//go:embed sql/*.sql
var SQL embed.FS
