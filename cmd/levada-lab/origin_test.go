package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/levada-sync/levada/lab/report"
)

// The program is built outside any checkout, as one that was copied to another machine would be found.
func TestAReportNamesTheCommitThatTheLinkerWasGivenOrWarns(t *testing.T) {
	dir := t.TempDir()
	source, program := filepath.Join(dir, "main.go"), filepath.Join(dir, "program")
	if err := os.WriteFile(source, []byte("package main\nfunc main() {}\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GIT_CEILING_DIRECTORIES", filepath.Dir(dir))
	t.Setenv("GOFLAGS", "-trimpath=false") // with it, Go records no flags of the linker
	for stamp, want := range map[string]report.Origin{
		"": {}, "abc123": {Commit: "abc123"}, "abc123-dirty": {Commit: "abc123", Modified: true},
	} {
		flags := "-X github.com/levada-sync/levada/internal/ops/admin.commit=" + stamp
		if output, err := exec.Command("go", "build", "-ldflags", flags, "-o", program, source).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		r := &report.Report{Passed: true}
		if err := (&reportFlags{origin: originOf(observeCommand(), program)}).publish(r); err != nil {
			t.Fatal(err)
		}
		warned := slices.Contains(r.Warnings, unknownCommit)
		if r.Origin.Commit != want.Commit || r.Origin.Modified != want.Modified || warned != (stamp == "") {
			t.Errorf("with %q, the origin is %+v, and the warnings are %q", stamp, r.Origin, r.Warnings)
		}
	}
}

func TestEveryKeptReportHasItsCommandAndCommit(t *testing.T) {
	paths, _ := filepath.Glob("../../journal/runs/*.json")
	if len(paths) == 0 {
		t.Fatal("no report is kept")
	}
	for _, path := range paths {
		var kept struct{ Origin report.Origin }
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &kept)
		}
		o := kept.Origin
		unexplained := (o.Command == "unknown" || o.Commit == "unknown") && o.Note == ""
		if err != nil || o.Command == "" || o.Commit == "" || unexplained {
			t.Errorf("%s lacks its command or its commit; see journal/runs/README.md: %+v, %v", path, o, err)
		}
	}
}
