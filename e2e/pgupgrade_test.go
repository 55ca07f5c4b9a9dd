package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// Both clusters are of version 17, since pg_upgrade checks the slots whatever the new one's is.
func TestPostgresIsUpgradedAsTheGuideSays(t *testing.T) {
	t.Parallel()
	postgres := localpg.Options{Bin: postgresOfVersion(t, "17")}
	w := start(t, openTables("CREATE TABLE note (id int PRIMARY KEY)", "note"), devcluster.Options{Postgres: postgres})
	u := w.connect(1, client.Options{})
	notes := u.complete(`{"from": "note"}`, nil)
	u.save(client.Insert("note", client.Values{"id": 1}))
	w.exec("TRUNCATE mark") // as if a dump had left out its rows
	w.must(w.Nodes[0].Stop())
	queued := u.write(client.Insert("note", client.Values{"id": 2}))
	w.upgradePostgres(postgres)
	w.must(queued.Wait(w.ctx()))
	u.untilVisible()
	u.agree(notes, "SELECT id FROM note ORDER BY id")
	if got := w.value("SELECT count(*) FROM note"); got != "2" {
		t.Errorf("the upgraded database has %s notes", got)
	}
}

func (w *world) upgradePostgres(postgres localpg.Options) {
	target, err := localpg.Start(w.ctx(), postgres)
	w.must(err)
	w.Cleanup(func() { w.must(target.Stop()) })
	target.Shutdown()
	w.must(w.Nodes[0].Stop())
	w.exec(w.example("docs/upgrading.md", "pg_drop_replication_slot")[0])
	w.Postgres.Shutdown()
	for _, server := range []*localpg.Server{w.Postgres, target} { // pg_upgrade connects by a Unix socket
		const access = "local all all trust\nhost all all 127.0.0.1/32 trust\n"
		w.must(os.WriteFile(filepath.Join(server.DataDir(), "pg_hba.conf"), []byte(access), 0o600))
	}

	upgrade := exec.CommandContext(w.ctx(), filepath.Join(postgres.Bin, "pg_upgrade"), "--no-sync", "--username=postgres",
		"--old-bindir", postgres.Bin, "--old-datadir", w.Postgres.DataDir(), "--new-datadir", target.DataDir())
	upgrade.Dir = target.DataDir()
	if os.Getuid() == 0 { // as whom it does not run
		info, err := os.Stat(upgrade.Dir)
		w.must(err)
		owner := info.Sys().(*syscall.Stat_t)
		upgrade.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	if output, err := upgrade.CombinedOutput(); err != nil {
		w.Fatalf("pg_upgrade: %v\n%s", err, output)
	}
	w.must(os.RemoveAll(w.Postgres.DataDir())) // so that the new server has the old one's address
	w.must(os.Rename(target.DataDir(), w.Postgres.DataDir()))
	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	w.resume("--skip-ids", "0")
	w.restart(w.Nodes[0])
}
