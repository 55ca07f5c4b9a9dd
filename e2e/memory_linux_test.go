package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
)

func TestANodeThatCannotGetItsMemorySaysSoAtStart(t *testing.T) {
	t.Parallel()
	w, dir := &world{T: t}, t.TempDir()
	settings := fmt.Appendf(nil, `{"tables": {"t": {}}, "auth": {"secret": %q}}`, secret)
	w.must(os.WriteFile(filepath.Join(dir, "levada.json"), settings, 0o600))
	cmd := exec.CommandContext(w.ctx(), "sh", "-c", `ulimit -v 2500000 && exec "$@"`, "sh",
		clustertest.Binary(w), "serve", "--any-query", "--upstream", "postgres://127.0.0.1:1/app")
	cmd.Dir = dir
	text, _ := cmd.CombinedOutput()
	outcome{t, string(text), cmd.ProcessState.ExitCode()}.want(1, "cannot allocate memory", "lift its limit (ulimit -v")
}
