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

// Workload returns the folder, in the format of docs/workloads.md.
func Workload() fs.FS {
	folder, _ := fs.Sub(files, "workload") // fails only for a malformed name
	return folder
}

// Demo returns the workload with names, titles and dates that a person would want to read. It is not for measuring.
func Demo() fs.FS { return demo{Workload()} }

// demo continues each file of the workload with the file of the same name in the folder demo.
type demo struct{ fs.FS }

func (d demo) ReadFile(name string) ([]byte, error) {
	text, err := fs.ReadFile(d.FS, name)
	more, _ := files.ReadFile(path.Join("demo", name)) // most files have no sequel
	return slices.Concat(text, more), err
}

// DemoRules returns the demo app's rules, by table: the workload's for reading, and those of demo/writes.json for
// writing. The workload's single write rule would let a member change who created an issue.
func DemoRules() map[string]map[string]json.RawMessage {
	var manifest struct {
		Rules map[string]struct{ Read json.RawMessage }
	}
	var rules map[string]map[string]json.RawMessage
	decode := func(name string, into any) {
		text, _ := files.ReadFile(name)
		if err := json.Unmarshal(text, into); err != nil {
			panic(name + ": " + err.Error()) // the file is part of the program
		}
	}
	decode("workload/workload.json", &manifest)
	decode("demo/writes.json", &rules)
	for table, rule := range manifest.Rules {
		if rules[table] == nil {
			rules[table] = map[string]json.RawMessage{}
		}
		rules[table]["read"] = rule.Read
	}
	return rules
}
