// Package tallyboard holds the demo's workload, so that levada dev needs no files. Any goroutine may read it.
package tallyboard

import (
	"embed"
	"io/fs"
)

//go:embed workload
var files embed.FS

// Workload returns the folder, in the format of docs/workloads.md.
func Workload() fs.FS {
	folder, _ := fs.Sub(files, "workload") // fails only for a malformed name
	return folder
}
