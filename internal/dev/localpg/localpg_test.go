package localpg_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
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

// A slot that starts again from a moment with open transactions skips commits, unless it has its saved snapshot.
func TestASlotThatIsTakenOverMissesNoCommit(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{Settings: map[string]string{"synchronous_standby_names": "second"}})
	standby := pgtest.Standby(t, primary, "second",
		localpg.Options{Settings: map[string]string{"wal_keep_size": "1GB"}})
	url := primary.URL("postgres")
	const inserts = `select count(*) from pg_logical_slot_get_binary_changes('kept', null, null,
		'proto_version', '1', 'publication_names', 'p') where get_byte(data, 0) = ascii('I')`
	pgtest.Exec(t, url, "create table t (n int)", "create publication p for table t",
		"select pg_create_logical_replication_slot('kept', 'pgoutput')")
	a, b := pgtest.Connect(t, url), pgtest.Connect(t, url)
	for _, step := range []struct {
		conn *pgx.Conn
		sql  string
	}{
		{a, "begin; insert into t values (1)"}, {b, "checkpoint"}, {b, inserts}, {b, "begin; insert into t values (2)"},
		{a, "commit"}, {a, "checkpoint"}, {b, "commit"}, {a, inserts}, {a, "insert into t values (3)"},
	} {
		if _, err := step.conn.Exec(t.Context(), step.sql); err != nil {
			t.Fatal(err)
		}
	}
	standby.Kill()
	primary.Kill()
	if err := standby.TakeOver(t.Context(), primary, "kept"); err != nil {
		t.Fatal(err)
	}
	var n int
	if err := pgtest.Connect(t, url).QueryRow(t.Context(), inserts).Scan(&n); err != nil || n == 0 {
		t.Fatalf("the slot gave %d inserts: %v", n, err)
	}
}

func TestServersThatStartAtOnceLeaveOneTemplateForTheNext(t *testing.T) {
	templates := t.TempDir()
	t.Setenv("LEVADA_PG_TEMPLATES", templates)
	start := func(t *testing.T) (system int) {
		url := pgtest.Server(t, localpg.Options{}).URL("postgres")
		pgtest.Exec(t, url, "create table t as select from generate_series(1, 2)")
		const sql = "select system_identifier from pg_control_system()"
		if err := pgtest.Connect(t, url).QueryRow(t.Context(), sql).Scan(&system); err != nil {
			t.Fatal(err)
		}
		return system
	}
	var systems [2]int
	var both sync.WaitGroup
	for i := range systems {
		both.Go(func() { t.Run("first", func(t *testing.T) { systems[i] = start(t) }) })
	}
	both.Wait()
	if left, _ := os.ReadDir(templates); len(left) != 1 || !slices.Contains(systems[:], start(t)) {
		t.Fatalf("the next server is no copy of either, and the templates are %v", left)
	}
}

func TestTheTestsServersAreOrdinaryOnes(t *testing.T) {
	var english, utc bool
	const sql = "select 'apple' < 'Banana' and 'École' ilike 'école', extract(timezone from now()) = 0"
	if err := pgtest.Connect(t, pgtest.Database(t)).QueryRow(t.Context(), sql).Scan(&english, &utc); err != nil {
		t.Fatal(err)
	} else if !english || utc {
		t.Errorf("text is as in English: %v; the time zone is UTC: %v", english, utc)
	}
}
