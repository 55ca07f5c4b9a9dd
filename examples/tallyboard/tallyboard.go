// Package tallyboard holds the demo's workload, so that levada dev needs no files. Any goroutine may read it.
package tallyboard

import (
	"embed"
	"encoding/json"
	"io/fs"
	"path"
	"slices"
)

//go:embed workload demo
var files embed.FS

// Workload returns the folder, in the format of lab/workloads.md.
func Workload() fs.FS {
	folder, _ := fs.Sub(files, "workload") // fails only for a malformed name
	return folder
}

// Demo returns the workload with names, titles and dates that a person would want to read. It is not for measuring.
func Demo() fs.FS { return demo{Workload()} }

// demo continues each file of the workload with the file of the same name in the folder demo. A write's script is replaced.
type demo struct{ fs.FS }

func (d demo) ReadFile(name string) ([]byte, error) {
	text, err := fs.ReadFile(d.FS, name)
	more, _ := files.ReadFile(path.Join("demo", name)) // most files have no sequel
	if len(more) > 0 && path.Dir(name) == "writes" {
		return more, err
	}
	return slices.Concat(text, more), err
}

// TrafficGuard returns the SQL that keeps the demo's traffic away from what visitors have written, and from the demo's people.
func TrafficGuard() string {
	text, _ := files.ReadFile("demo/traffic.sql") // the file is part of the program
	return string(text)
}

// AsTraffic adds to a URL with parameters the setting by which TrafficGuard knows the traffic's sessions.
func AsTraffic(url string) string { return url + "&demo.traffic=on" }

// Declarations are the demo app's rules and queries, as levada declare wrote them from its TypeScript.
type Declarations struct {
	Rules   map[string]map[string]json.RawMessage
	Queries map[string]json.RawMessage
}

// Declared returns them. The read rules are the workload's. The write rules are stricter: the workload's single write
// rule would let a member change who created an issue.
func Declared() (d Declarations) {
	text, _ := files.ReadFile("demo/declared.json")
	if err := json.Unmarshal(text, &d); err != nil {
		panic("demo/declared.json: " + err.Error()) // the file is part of the program
	}
	return d
}
