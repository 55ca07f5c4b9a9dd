package internal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/levada-sync/levada/"

// layers is the way of a row through a node. A package may import only those before it, and what is below its own folder.
var layers = strings.Fields(`
	internal/invariants internal/redact internal/mapped internal/cores internal/pghosts protocol internal/row internal/query
	internal/upstream internal/changelog internal/store internal/follow
	internal/ivm internal/sched internal/registry internal/rollover internal/resume internal/group internal/hub
	internal/record internal/write internal/auth internal/gateway internal/engine
	internal/explain internal/admin internal/balance internal/config internal/node`)

func within(path, folder string) bool { return path == folder || strings.HasPrefix(path, folder+"/") }

func TestImportsPointOneWay(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../...").Output()
	if err != nil {
		t.Fatal(err)
	}
	layer := func(path string) int {
		return slices.IndexFunc(layers, func(folder string) bool { return within(path, folder) })
	}
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		from := strings.TrimPrefix(paths[0], module)
		for _, path := range paths[1:] {
			switch to, ours := strings.CutPrefix(path, module); {
			case !ours:
			case layer(from) >= 0 && (layer(to) < 0 || layer(to) > layer(from)):
				t.Errorf("%s imports %s, which comes after it", from, to)
			case within(to, "lab") && !within(from, "lab") && !within(from, "cmd/levada-lab") && !strings.Contains(from, "/test/"):
				t.Errorf("%s imports %s: the product never imports the lab", from, to)
			case within(from, "lab/check") && to != "protocol" && to != "lab/history":
				t.Errorf("%s imports %s: the checker shares nothing with the engine but the protocol", from, to)
			}
		}
	}
}
