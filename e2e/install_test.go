package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAStrayNodeLeavesTheRulesInForceAlone(t *testing.T) {
	t.Parallel()
	const ddl = "CREATE TABLE todo (id int PRIMARY KEY, owner int); INSERT INTO todo VALUES (1, 1), (2, 2)"
	strict := app{ddl, `{"tables": {"todo": {}}, "rules": {"todo": {"read": ["owner", "=", {"auth": "sub"}]}}}`}
	open := app{ddl, `{"tables": {"todo": {}}, "rules": {"todo": {"read": true}}}`}
	cluster := devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 1}

	for _, c := range []struct {
		name, says string
		options    devcluster.Options
		prepare    func(w *world) (flags []string)
	}{
		{"beside a single node", "another process is serving", devcluster.Options{}, nil},
		{"beside a cluster", "another process is serving", cluster, nil},
		{"beside a cluster whose tailer is down", "another process is serving", cluster, func(w *world) []string {
			w.must(w.Tailers[0].Stop())
			return nil
		}},
		{"with the folder of another database", "another database", cluster, func(w *world) []string {
			staging := start(w.T, open, devcluster.Options{})
			staging.must(staging.Nodes[0].Stop())
			return []string{"--data", staging.Nodes[0].Data}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := start(t, strict, c.options)
			w.connect(1, client.Options{}).complete(`{"from": "todo"}`, nil)
			const inForce = "SELECT note->'wanted' FROM levada.synced WHERE name = 'todo'"
			before := w.value(inForce)

			args := []string{
				"serve", "--upstream", w.Upstream, "--listen", "127.0.0.1:0", "--admin", "", "--any-query", "--allow-weak-secrets",
			}
			if c.prepare != nil {
				args = append(args, c.prepare(w)...)
			}
			stray := exec.CommandContext(w.ctx(), clustertest.Binary(t), args...)
			stray.Dir = t.TempDir()
			w.must(os.WriteFile(filepath.Join(stray.Dir, "levada.json"), open.configText(), 0o600))
			said, _ := stray.CombinedOutput()
			if after := w.value(inForce); after != before {
				t.Errorf("the stored configuration went from %s to %s", before, after)
			}
			if stray.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), c.says) {
				t.Errorf("the stray node ended with %v, and said:\n%s", stray.ProcessState, said)
			}
		})
	}
}

func TestALoneNodeAppliesItsFileOnlyIfThatHasChanged(t *testing.T) {
	t.Parallel()
	upTo := func(id string) app {
		return app{
			"CREATE TABLE todo (id int PRIMARY KEY); INSERT INTO todo SELECT generate_series(1, 9)",
			`{"tables": {"todo": {}}, "rules": {"todo": {"read": ["id", "<=", ` + id + `]}}}`,
		}
	}
	w := start(t, upTo("9"), devcluster.Options{})
	for _, step := range []struct{ applied, file, want string }{
		{"1", "9", "1"}, // the apply came from elsewhere
		{"", "9", "1"},
		{"", "2", "1"}, // nothing shows that this file has heard of the apply
		{"3", "3", "3"},
		{"", "2", "2"}, // a release is rolled back
	} {
		if step.applied != "" {
			w.apply(upTo(step.applied))
		}
		w.must(os.WriteFile(w.ConfigFile, upTo(step.file).configText(), 0o600))
		w.restart(w.Nodes[0])
		u := w.connect(1, client.Options{})
		u.agree(u.complete(`{"from": "todo"}`, nil), "SELECT * FROM todo WHERE id <= "+step.want+" ORDER BY id")
		if stored := w.value("SELECT note->'wanted'->>'rules' FROM levada.synced WHERE name = 'todo'"); !strings.Contains(stored, step.want) {
			t.Fatalf("after %+v the rules are %s", step, stored)
		}
	}
}

func TestANodeThatIsRefusedForItsFolderInstallsNothing(t *testing.T) {
	t.Parallel()
	w := start(t, app{"CREATE TABLE item (id int PRIMARY KEY)", openItems.config}, devcluster.Options{})
	w.must(w.Nodes[0].Stop())
	other := pgtest.Server(t, localpg.Options{}).URL("postgres")
	pgtest.Exec(t, other, "CREATE TABLE item (id int PRIMARY KEY)")
	s := w.shell("LEVADA_UPSTREAM=" + other)
	w.must(os.WriteFile(filepath.Join(s.dir, "levada.json"), openItems.configText(), 0o600))
	s.run("levada serve --listen 127.0.0.1:0 --admin '' --any-query --allow-weak-secrets --data "+w.Nodes[0].Data).
		want(1, "another database")
	wantNothingOfLevada(t, other)
}

// asTheGuideSays makes the database and the two roles of docs/deploying.md, neither of which is a superuser, and has the
// role app run the app's migrations. It returns the URLs of both roles.
func asTheGuideSays(t *testing.T, migrations ...string) (asApp, asLevada string) {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "CREATE ROLE app LOGIN", "CREATE DATABASE app OWNER app")
	url := server.URL("app")
	pgtest.Exec(t, url, (&world{T: t}).example("docs/deploying.md", "CREATE ROLE")...)
	(&world{T: t}).levada("setup", "--upstream", url).want(0)
	asApp, asLevada = strings.Replace(url, "postgres@", "app@", 1), strings.Replace(url, "postgres@", "levada@", 1)
	pgtest.Exec(t, asApp, migrations...)
	return asApp, asLevada
}

var openItems = app{config: `{"tables": {"item": {}}, "rules": {"item": {"read": true, "update": {"columns": "all"}, "write": true, "insert": {"columns": ["id"]}}}}`}

// pg_dump locks and reads every table and sequence. Not every build of Postgres that the tests use has that program.
func TestTheDatabasesOwnerCanReadAllThatADumpNeeds(t *testing.T) {
	t.Parallel()
	asApp, asLevada := asTheGuideSays(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 100)")
	w := start(t, openItems, devcluster.Options{Upstream: asLevada})
	w.connect(1, client.Options{}).complete(`{"from": "item"}`, nil)
	w.until("there is a record", func() bool { return w.stat("records_written") > 0 })
	pgtest.Exec(t, asApp, `DO $$ DECLARE name text; BEGIN
		FOR name IN SELECT oid::regclass FROM pg_class WHERE relnamespace = 'levada'::regnamespace AND relkind IN ('r', 'S') LOOP
			EXECUTE format('SELECT * FROM %s', name);
		END LOOP; END $$`)
}

func TestUninstallRemovesNothingWhileTheAppWouldLoseAnObject(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	w.must(w.Nodes[0].Stop())
	for _, c := range []struct{ make, name, drop string }{
		{"CREATE TABLE levada.invoice (id serial PRIMARY KEY)", "levada.invoice", "DROP TABLE"},
		{"CREATE FUNCTION levada.total() RETURNS int RETURN 1", "levada.total", "DROP FUNCTION"},
		{"CREATE TABLE levada.note (id int)", "levada.note", "DROP TABLE"}, // Levada has a function of this name
		{"CREATE SEQUENCE levada.ids", "levada.ids", "DROP SEQUENCE"},      // and a setting of this
		{"CREATE FUNCTION levada.ledger() RETURNS int RETURN 1", "levada.ledger", "DROP FUNCTION"},
		{"CREATE FUNCTION levada.note(int) RETURNS int RETURN 1", "levada.note(integer)", "DROP FUNCTION"},
		{"CREATE TYPE levada.mood AS ENUM ('good')", "levada.mood", "DROP TYPE"},
		{"CREATE VIEW public.devices AS SELECT client FROM levada.ledger", "public.devices", "DROP VIEW"},
	} {
		w.exec(c.make)
		w.levada("uninstall", "--upstream", w.Upstream).want(1, c.name)
		if w.value("SELECT count(*) FROM pg_replication_slots, pg_publication, levada.meta") != "1" {
			t.Fatalf("the refused command has removed something, beside %s", c.name)
		}
		w.exec(c.drop + " " + c.name)
	}
	w.levada("uninstall", "--upstream", w.Upstream).want(0)
	wantNothingOfLevada(t, w.Upstream)
}

func TestTheSchemaLevadaIsNotMadeWhereItWouldMixWithTheApps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ role, ddl, says, remedy string }{
		{"levada", "", "SET search_path = public", "ALTER ROLE levada SET search_path = public"},
		{"app", "CREATE SCHEMA levada; CREATE TABLE levada.epoch ()", "RENAME TO", "ALTER SCHEMA levada RENAME TO water"},
	} {
		t.Run(c.role, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Server(t, localpg.Options{})
			pgtest.Exec(t, server.URL("postgres"), "CREATE ROLE "+c.role+" LOGIN SUPERUSER")
			url := strings.Replace(server.URL("postgres"), "postgres@", c.role+"@", 1)
			pgtest.Exec(t, url, "CREATE TABLE item (id int PRIMARY KEY);"+c.ddl)
			s := (&world{T: t}).shell("LEVADA_UPSTREAM="+url, "LEVADA_ALL_COLUMNS=true")
			if err := os.WriteFile(filepath.Join(s.dir, "levada.json"), openItems.configText(), 0o600); err != nil {
				t.Fatal(err)
			}
			s.run("levada apply").want(1, c.says)
			pgtest.Exec(t, url, c.remedy)
			s.run("levada apply").want(0)
		})
	}
}
