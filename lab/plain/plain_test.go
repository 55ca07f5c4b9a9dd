// Package plain runs scripts that show how Postgres behaves with no Levada.
package plain

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestEachScriptShowsItsBehaviour(t *testing.T) {
	found, err := exec.Command("../../scripts/postgres.sh", "17").Output() // the usual binaries may be only the server's
	if err != nil {
		t.Fatal(err)
	}
	bin := strings.TrimSpace(string(found))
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
			script.Env = append(os.Environ(), "APP="+pgtest.Server(t, localpg.Options{Bin: bin}).URL("postgres"), "PATH="+bin+":"+os.Getenv("PATH"))
			if said, err := script.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, said)
			}
		})
	}
}
