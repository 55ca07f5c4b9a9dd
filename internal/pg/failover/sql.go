package failover

import "embed"

// SQL is this package's part of the schema levada. Package install runs all parts in the order of their files' names.
//
//go:embed sql/*.sql
var SQL embed.FS
