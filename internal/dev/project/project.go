// Package project owns the files that Levada keeps in an app's own repository: the configuration, the generated types,
// the modules with its rules and queries, and its secrets for development.
//
// Init writes those files once, and never replaces one. A Reloader then keeps the generated ones, and what is in force
// in Postgres, in step with those that the developer edits. A project's root is the working directory. Nothing here is
// safe for concurrent use.
package project

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

const (
	// ConfigFile is the configuration, at the project's root.
	ConfigFile = "levada.json"
	// DataDir has the node's copy of the rows, its log and any private Postgres. Git must ignore it.
	DataDir = ".levada"
)

// Open reads only the "project" setting of a configuration, so that a mistake elsewhere in the file can still be mended
// by running the modules. The paths that it returns lead from the working directory.
func Open(configFile string) (config.Project, error) {
	text, err := textfile.Read(configFile)
	if err != nil {
		return config.Project{}, fmt.Errorf("%w: run levada init in your project's folder, or try levada demo", err)
	}
	var file struct{ Project *config.Project }
	if json.Unmarshal(text, &file) != nil {
		_, err := config.LoadWithoutSecrets(configFile) // which says where the mistake is
		return config.Project{}, err
	}
	p := file.Project
	if p == nil {
		return config.Project{}, fmt.Errorf(`%s does not say where your types, rules and queries are: add `+
			`"project": {"types": "src/schema.ts", "modules": ["src/rules.ts", "src/queries.ts"]}`, configFile)
	}
	locate := func(path *string) {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(configFile), *path)
		}
	}
	locate(&p.Types)
	locate(&p.SQL)
	locate(&p.Drizzle)
	for i := range p.Modules {
		locate(&p.Modules[i])
	}
	return *p, nil
}

// Here reports whether the working directory is a project's root.
func Here() bool {
	_, err := Open(ConfigFile)
	return err == nil
}

// update leaves a file that is up to date alone, so that tools that watch it stay quiet.
func update(path string, text []byte) (changed bool, err error) {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, text) {
		return false, nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return false, err
	}
	return true, os.WriteFile(path, text, 0o644)
}

// appendLine makes the file, with these permissions, if there is none.
func appendLine(path, line string, permissions os.FileMode) error {
	text, err := textfile.Read(path)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	if len(text) > 0 && !bytes.HasSuffix(text, []byte("\n")) {
		text = append(text, '\n')
	}
	return os.WriteFile(path, append(text, line+"\n"...), permissions)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
