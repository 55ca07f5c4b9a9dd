// Package plain runs scripts that show how Postgres behaves with no Levada.
package plain

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestEachScriptShowsItsBehaviour(t *testing.T) {
	bin, err := localpg.FindBinaries()
	if err != nil {
		t.Fatal(err)
	}
	scripts, _ := filepath.Glob("*.sh") // the pattern is well formed
	for _, name := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(name)
			if err != nil {
				t.Fatal(err)
			}
			script := exec.CommandContext(t.Context(), "sh", "-x", path)
			script.Dir = t.TempDir()
			script.Env = append(os.Environ(), "APP="+pgtest.Database(t), "PATH="+bin+":"+os.Getenv("PATH"))
			if said, err := script.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, said)
			}
		})
	}
}
