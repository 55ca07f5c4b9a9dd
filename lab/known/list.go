package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const listFile = "lab/known/bugs.txt"

// A bug is one line of the list. The list's first lines describe the format.
type bug struct {
	id    string
	path  string   // a Go package's folder, or the file of any other test
	tests []string // the Go tests to run in that package; empty for any other kind
	cores int      // how many cores the test keeps busy; 0 if it mostly waits
	gib   int      // how much memory it may take; 0 if under 1 GiB
	proof *regexp.Regexp
}

var (
	listLine = regexp.MustCompile(`^([A-Z]+\d+) +([^\s:]+)(?::(\S+))?(?: +cores=(\d+))?(?: +gib=(\d+))? +(\S.*)$`)
	pageLine = regexp.MustCompile(`(?m)^- \*\*([A-Z]+\d+)\b`)
)

// isNamed reports whether name is the bug's ID, or the letters of its area.
func (b bug) isNamed(name string) bool {
	return name == b.id || name == strings.TrimRight(b.id, "0123456789")
}

// readList reads the list from a checkout, and checks it against the tests' files and the page of known issues.
func readList(root fs.FS) ([]bug, error) {
	text, err := fs.ReadFile(root, listFile)
	if err != nil {
		return nil, err
	}
	var bugs []bug
	var problems []error
	for n, line := range strings.Split(string(text), "\n") {
		if line == "" || line[0] == '#' {
			continue
		}
		b, err := parse(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", listFile, n+1, err)
		}
		if err := b.findTest(root); err != nil {
			problems = append(problems, fmt.Errorf("%s:%d: %w", listFile, n+1, err))
		}
		bugs = append(bugs, b)
	}
	return bugs, errors.Join(append(problems, compareWithPage(root, bugs))...)
}

func parse(line string) (bug, error) {
	m := listLine.FindStringSubmatch(line)
	if m == nil {
		return bug{}, errors.New("want: ID TEST [cores=N] [gib=N] PATTERN")
	}
	b := bug{id: m[1], path: m[2]}
	b.cores, _ = strconv.Atoi(m[4])
	b.gib, _ = strconv.Atoi(m[5])
	if m[3] != "" {
		b.tests = strings.Split(m[3], ",")
	}
	var err error
	b.proof, err = regexp.Compile(m[6])
	return b, err
}

func (b bug) findTest(root fs.FS) error {
	if len(b.tests) == 0 {
		if launchers[path.Ext(b.path)] == nil {
			return fmt.Errorf("%s is neither PACKAGE:TestName nor a kind of file that can be run", b.path)
		}
		_, err := fs.Stat(root, b.path)
		return err
	}
	files, _ := fs.Glob(root, b.path+"/known_*_test.go")
	var source strings.Builder
	for _, file := range files {
		text, err := fs.ReadFile(root, file)
		if err != nil {
			return err
		}
		source.Write(text)
	}
	for _, test := range b.tests {
		if !strings.Contains(source.String(), "\nfunc "+test+"(") {
			return fmt.Errorf("no file %s/known_*_test.go has %s; if %s is fixed, remove its line", b.path, test, b.id)
		}
	}
	return nil
}

const pageFile = "docs/known-issues.md"

func compareWithPage(root fs.FS, bugs []bug) error {
	page, err := fs.ReadFile(root, pageFile)
	if err != nil {
		return err
	}
	var described []string
	for _, m := range pageLine.FindAllStringSubmatch(string(page), -1) {
		described = append(described, m[1])
	}
	var problems []error
	for _, b := range bugs {
		if i := slices.Index(described, b.id); i >= 0 {
			described = slices.Delete(described, i, i+1)
		} else {
			problems = append(problems, fmt.Errorf("%s has a line in %s, but none in %s", b.id, listFile, pageFile))
		}
	}
	for _, id := range described {
		problems = append(problems, fmt.Errorf("%s has a line in %s, but none in %s", id, pageFile, listFile))
	}
	return errors.Join(problems...)
}
