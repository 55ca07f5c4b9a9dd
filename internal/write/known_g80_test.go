//go:build knownbugs

package write

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

func TestAFrozenRowIsNotTakenForTheOwnOfTheTransactionThatHasItsIDAgain(t *testing.T) {
	bin, err := localpg.FindBinaries()
	if err != nil {
		t.Fatal(err)
	}
	postgres, err := filepath.EvalSymlinks(filepath.Join(bin, "postgres"))
	if err != nil {
		t.Fatal(err)
	}
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"autovacuum": "off"}})
	url := server.URL("postgres")
	pgtest.Exec(t, url, testDDL)
	if err := Install(t.Context(), url); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, url, "INSERT INTO fixed VALUES (1)", "VACUUM FREEZE")
	f := &fixture{T: t, url: url, conn: pgtest.Connect(t, url)}
	writer := f.value("SELECT xmin FROM fixed")

	server.Shutdown()
	reset := exec.Command(filepath.Join(filepath.Dir(postgres), "pg_resetwal"), "-e", "1", "-x", writer, server.DataDir())
	if info, err := os.Stat(server.DataDir()); err == nil && os.Getuid() == 0 {
		owner := info.Sys().(*syscall.Stat_t)
		reset.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	if out, err := reset.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if err := server.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.conn = pgtest.Connect(t, url)
	f.exec("BEGIN; SELECT pg_current_xact_id()")
	if f.value("SELECT levada.own(xmin) FROM fixed") == "true" {
		t.Error("a frozen row passed for the transaction's own")
	}
}
