package main

import (
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/tools/txtar"
)

//go:embed bugs/*.txtar
var bugs embed.FS

// mutant is one bug. Its file, in the txtar format, looks like this:
//
//	What the bug is, in a sentence or two.
//
//	trial: tallyboard-crash
//	expect: promise 4
//	-- replace internal/store/coalesce.go --
//	a text that the source file has exactly once
//	-- with --
//	the text that takes its place, which calls mutantFires(condition)
//
// There may be several such pairs. The expectation is a regular expression for the output of the failed trial, so that
// a failure for another reason does not count as a catch.
type mutant struct {
	name   string
	trial  string
	expect *regexp.Regexp
	edits  []edit
}

type edit struct{ file, old, new string }

func loadMutants() (all []*mutant, err error) {
	entries, err := bugs.ReadDir("bugs")
	for _, entry := range entries {
		text, readErr := bugs.ReadFile(path.Join("bugs", entry.Name()))
		m, parseErr := parseMutant(strings.TrimSuffix(entry.Name(), ".txtar"), text)
		if err := errors.Join(readErr, parseErr); err != nil {
			return nil, fmt.Errorf("lab/mutants/bugs/%s: %w", entry.Name(), err)
		}
		all = append(all, m)
	}
	return all, err
}

func parseMutant(name string, text []byte) (m *mutant, err error) {
	archive := txtar.Parse(text)
	m = &mutant{name: name}
	for line := range strings.Lines(string(archive.Comment)) {
		if trial, ok := strings.CutPrefix(line, "trial: "); ok {
			m.trial = strings.TrimSpace(trial)
		} else if expect, ok := strings.CutPrefix(line, "expect: "); ok {
			if m.expect, err = regexp.Compile(strings.TrimSpace(expect)); err != nil {
				return nil, err
			}
		}
	}
	if _, known := trials[m.trial]; !known || m.expect == nil {
		return nil, errors.New(`it needs a line "trial: NAME", with a name from trial.go, and a line "expect: PATTERN"`)
	}
	m.edits, err = parseEdits(archive.Files)
	return m, err
}

func parseEdits(files []txtar.File) (edits []edit, _ error) {
	for ; len(files) > 0 || len(edits) == 0; files = files[2:] {
		if len(files) < 2 || !strings.HasPrefix(files[0].Name, "replace ") || files[1].Name != "with" {
			return nil, errors.New(`it needs pairs of sections "-- replace FILE --" and "-- with --"`)
		}
		edits = append(edits, edit{
			file: strings.TrimPrefix(files[0].Name, "replace "),
			old:  strings.TrimSpace(string(files[0].Data)), new: strings.TrimSpace(string(files[1].Data)),
		})
	}
	return edits, nil
}

// loadPlant reads a bug of the black-box check, which has its own trials and verdicts.
func loadPlant(file string) (*mutant, error) {
	archive, err := txtar.ParseFile(file)
	if err != nil {
		return nil, err
	}
	edits, err := parseEdits(archive.Files)
	return &mutant{name: strings.TrimSuffix(filepath.Base(file), ".txtar"), edits: edits}, err
}

// firedVariable names, in the environment of a trial, the file that a bug makes when it first fires.
const firedVariable = "LEVADA_MUTANT_FIRED"

// markerSource is added to each package that a mutant edits.
const markerSource = `package %s

import (
	"os"
	"sync"
)

var mutantFired = sync.OnceFunc(func() { _ = os.WriteFile(os.Getenv("` + firedVariable + `"), nil, 0o644) })

// mutantFires returns its argument, which says that the bug is about to change what the program does.
func mutantFires(does bool) bool {
	if does {
		mutantFired()
	}
	return does
}
`

// writeOverlay puts the edited sources in dir, and returns the file to give to go build as -overlay. The checkout at
// root is only read. The mutant with no edits gives the product as it is.
func (m *mutant) writeOverlay(root, dir string) (string, error) {
	sources := map[string]string{}
	for _, e := range m.edits {
		file := filepath.Join(root, e.file)
		if _, edited := sources[file]; !edited {
			text, err := os.ReadFile(file)
			if err != nil {
				return "", err
			}
			sources[file] = string(text)
		}
		if n := strings.Count(sources[file], e.old); n != 1 {
			return "", fmt.Errorf("%s has this text %d times, not once; fit bugs/%s.txtar to the code:\n%s",
				e.file, n, m.name, e.old)
		}
		sources[file] = strings.Replace(sources[file], e.old, e.new, 1)
		parsed, err := parser.ParseFile(token.NewFileSet(), file, sources[file], parser.PackageClauseOnly)
		if err != nil {
			return "", err
		}
		sources[filepath.Join(filepath.Dir(file), "mutant_marker.go")] = fmt.Sprintf(markerSource, parsed.Name)
	}
	replace := map[string]string{}
	for file, text := range sources {
		replace[file] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(file)))
		if err := os.WriteFile(replace[file], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // it has only strings
	return overlay, os.WriteFile(overlay, text, 0o644)
}
