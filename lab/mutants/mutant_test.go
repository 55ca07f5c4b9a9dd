package main

import (
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// `make mutants` is too slow to run with every change, so this test notices when a bug has lost its place in the code.
// If it fails after you have moved or rewritten that code, plant the same bug there, and try it with
// `make mutants MUTANTS='-only NAME'`.
func TestEveryMutantStillFitsTheCode(t *testing.T) {
	mutants, err := loadMutants()
	root, rootErr := filepath.Abs("../..")
	if err != nil || rootErr != nil {
		t.Fatal(err, rootErr)
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			if !slices.ContainsFunc(m.edits, func(e edit) bool { return strings.Contains(e.new, "mutantFires(") }) {
				t.Error("it never calls mutantFires, so nothing can show that it fired")
			}
			overlay, err := m.writeOverlay(root, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			build := exec.Command("go", "build", "-overlay", overlay)
			for _, e := range m.edits {
				build.Args, build.Dir = append(build.Args, "./"+path.Dir(e.file)), root
			}
			if output, err := build.CombinedOutput(); err != nil {
				t.Errorf("%v:\n%s", err, output)
			}
		})
	}
}

func TestEveryPlantOfTheBlackBoxCheckStillHasItsPlace(t *testing.T) {
	files, _ := filepath.Glob("../blackbox/bugs/*.txtar")
	if len(files) == 0 {
		t.Fatal("there is none")
	}
	for _, file := range files {
		m, err := loadPlant(file)
		if err == nil {
			_, err = m.writeOverlay("../..", t.TempDir())
		}
		if err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestOnlyABugThatFiredAndFailedAsExpectedIsCaught(t *testing.T) {
	bug, control := &mutant{expect: regexp.MustCompile("promise 4"), edits: []edit{{}}}, &mutant{}
	for _, c := range []struct {
		m     *mutant
		o     outcome
		right bool
	}{
		{bug, outcome{failed: true, fired: true, output: []byte("promise 4")}, true},
		{bug, outcome{failed: true, output: []byte("promise 4")}, false},
		{bug, outcome{fired: true, output: []byte("promise 4")}, false},
		{bug, outcome{failed: true, fired: true, output: []byte("the disk is full")}, false},
		{control, outcome{}, true},
		{control, outcome{failed: true}, false},
	} {
		if verdict, right := c.m.judge(c.o); right != c.right {
			t.Errorf("%+v is judged %q", c.o, verdict)
		}
	}
}
