package localpg_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func count(t *testing.T, url string) (n int) {
	t.Helper()
	if err := pgtest.Connect(t, url).QueryRow(t.Context(), "select count(*) from t").Scan(&n); err != nil {
		t.Fatal(err)
	}
	return n
}

func TestEachTestDatabaseIsFresh(t *testing.T) {
	one := pgtest.Database(t, "create table t as select 1")
	two := pgtest.Database(t, "create table t as select generate_series(1, 2)")
	if count(t, one) != 1 || count(t, two) != 2 {
		t.Fatal("the databases share a table")
	}
}

func TestDataInAPrivateFolderSurvivesEveryKindOfStop(t *testing.T) {
	private := t.TempDir()
	if err := os.Chmod(private, 0o700); err != nil {
		t.Fatal(err)
	}
	options := localpg.Options{Dir: filepath.Join(private, "postgres")}
	server := pgtest.Server(t, options)
	pgtest.Exec(t, server.URL("postgres"), "create table t as select 1")
	server.Kill()
	if err := server.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, server.URL("postgres"), "insert into t values (2)")
	if err := server.Stop(); err != nil {
		t.Fatal(err)
	}
	if n := count(t, pgtest.Server(t, options).URL("postgres")); n != 2 {
		t.Fatalf("%d rows, want 2", n)
	}
}

func TestPromotedStandbyHasEverySynchronousCommit(t *testing.T) {
	primary := pgtest.Server(t, localpg.Options{Settings: map[string]string{"synchronous_standby_names": "second"}})
	standby := pgtest.Standby(t, primary, "second", localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create table t as select 1")
	primary.Kill()
	if err := standby.Promote(t.Context()); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, standby.URL("postgres"), "insert into t values (2)")
	if n := count(t, standby.URL("postgres")); n != 2 {
		t.Fatalf("%d rows, want 2", n)
	}
}
