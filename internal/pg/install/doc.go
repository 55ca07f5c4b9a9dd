// Package install owns the schema levada as a whole: it checks the server, installs, upgrades and removes the SQL of all
// packages, and stores the configuration that is in force.
//
// It promises that an upgrade is one transaction, that any number of processes may install at once, and that a start never
// replaces stored rules by earlier ones. Any goroutine may use an Installation once its fields are set.
package install

import "embed"

// SQL is this package's part of the schema levada. Package install runs all parts in the order of their files' names.
//
//go:embed sql/*.sql
var SQL embed.FS
