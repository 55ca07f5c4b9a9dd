//go:build knownbugs

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// Both clusters are of version 17, since pg_upgrade checks the slots whatever the new one's is.
func TestPgUpgradeAcceptsADatabaseWhoseNodeHasStopped(t *testing.T) {
	find := exec.CommandContext(t.Context(), "scripts/postgres.sh", "17")
	find.Dir = ".."
	found, err := find.Output()
	if err != nil {
		t.Fatalf("found no Postgres 17: %v", err)
	}
	postgres := localpg.Options{Bin: strings.TrimSpace(string(found))}
	w := start(t, openTables("CREATE TABLE note (id int PRIMARY KEY)", "note"), devcluster.Options{Postgres: postgres})
	target, err := localpg.Start(w.ctx(), postgres)
	w.must(err)
	t.Cleanup(func() { w.must(target.Stop()) })
	target.Shutdown()
	w.must(w.Nodes[0].Stop())
	w.Postgres.Shutdown()
	for _, server := range []*localpg.Server{w.Postgres, target} { // pg_upgrade connects by a Unix socket
		w.must(os.WriteFile(filepath.Join(server.DataDir(), "pg_hba.conf"), []byte("local all all trust\n"), 0o600))
	}

	check := exec.CommandContext(w.ctx(), filepath.Join(postgres.Bin, "pg_upgrade"), "--check", "--username=postgres",
		"--old-bindir", postgres.Bin, "--old-datadir", w.Postgres.DataDir(), "--new-datadir", target.DataDir())
	check.Dir = target.DataDir()
	if os.Getuid() == 0 { // as whom it does not run
		info, err := os.Stat(check.Dir)
		w.must(err)
		owner := info.Sys().(*syscall.Stat_t)
		check.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	if output, err := check.CombinedOutput(); err != nil {
		t.Errorf("pg_upgrade: %v\n%s", err, output)
	}
}
