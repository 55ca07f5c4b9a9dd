package internal

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/levada-sync/levada/"

// layers is the way of a row through a node. A package may import only those before it, and what is below its own folder.
var layers = strings.Fields(`
	internal/sys internal/pg/pgurl internal/pg/pghosts internal/pg/relay protocol internal/row
	internal/query internal/query/permit internal/query/compile internal/query/declare client/link client/replica client/core
	internal/pg internal/pg/wal internal/pg/cell internal/pg/schema internal/pg/epochs internal/pg/snapshot internal/pg/tail
	internal/pg/install internal/pg/restore internal/pg/inspect internal/pg/zones
	internal/changelog internal/store internal/follow internal/ivm
	internal/engine/pace internal/engine/sched internal/engine/views internal/engine/rollover
	internal/engine/rooms internal/engine/waits internal/session/resume
	internal/engine/patch internal/engine/groups internal/net/wire internal/net/egress
	internal/session/presence internal/engine/circles internal/session/place
	internal/session/record internal/write internal/session/auth internal/session/admit
	internal/session/watch internal/session/spare internal/session/balance internal/session/gateway internal/session/tunnel internal/httpapi internal/engine
	internal/ops/explain internal/ops/admin internal/ops/config internal/node`)

// layer is the place of the nearest listed folder that holds the package, or -1.
func layer(pkg string) int {
	if pkg == "internal/pg/harness" { // only tests import it
		return -1
	}
	for ; pkg != "."; pkg = path.Dir(pkg) {
		if i := slices.Index(layers, pkg); i >= 0 {
			return i
		}
	}
	return -1
}

func within(path, folder string) bool { return path == folder || strings.HasPrefix(path, folder+"/") }

func TestImportsPointOneWay(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../...").Output()
	if err != nil {
		t.Fatal(err)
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
			case (within(from, "lab/check") || from == "lab/history") && to != "protocol" && to != "lab/history" && !within(to, "lab/check"):
				t.Errorf("%s imports %s: the checker shares nothing with the engine but the protocol", from, to)
			}
		}
	}
}
