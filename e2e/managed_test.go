package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// provider is an imitation of a managed Postgres 17, after its maker's documents. None has been compared with the real one.
// The user gets the role admin, which is no superuser, and the database app.
type provider struct {
	administrators string // the role whose members may create event triggers
	roles          string
	databaseOwner  string
	// byMembership names a role whose members may replicate, where no user's role can have that attribute to give.
	byMembership string
	// lazyStorage is a synchronous standby that flushes at once, and does not report what it has applied.
	lazyStorage bool
}

var providers = map[string]provider{
	"RDS": {administrators: "rds_superuser", databaseOwner: "admin", byMembership: "rds_replication", roles: `
		CREATE ROLE rds_superuser; CREATE ROLE rds_replication;
		GRANT pg_monitor, pg_signal_backend, rds_replication TO rds_superuser WITH ADMIN OPTION;
		CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE rds_superuser`},
	"Cloud SQL": {administrators: "cloudsqlsuperuser", databaseOwner: "cloudsqlsuperuser", roles: `
		CREATE ROLE cloudsqlsuperuser CREATEDB CREATEROLE;
		GRANT pg_monitor, pg_signal_backend TO cloudsqlsuperuser WITH ADMIN OPTION;
		CREATE ROLE admin LOGIN CREATEDB CREATEROLE REPLICATION IN ROLE cloudsqlsuperuser`},
	"Supabase": {administrators: "admin", databaseOwner: "admin", roles: `
		CREATE ROLE anon; CREATE ROLE authenticated; CREATE ROLE service_role BYPASSRLS;
		CREATE ROLE admin LOGIN CREATEDB CREATEROLE REPLICATION BYPASSRLS;
		GRANT anon, authenticated, service_role, pg_monitor, pg_read_all_data, pg_signal_backend TO admin WITH ADMIN OPTION`},
	"Neon": {administrators: "neon_superuser", databaseOwner: "admin", lazyStorage: true, roles: `
		CREATE ROLE neon_superuser CREATEDB CREATEROLE REPLICATION BYPASSRLS IN ROLE pg_read_all_data, pg_write_all_data;
		GRANT pg_monitor, pg_signal_backend TO neon_superuser WITH ADMIN OPTION;
		CREATE ROLE admin LOGIN CREATEDB CREATEROLE REPLICATION BYPASSRLS IN ROLE neon_superuser`},
}

// hosted is a running provider.
type hosted struct {
	*world
	provider
	server *localpg.Server
}

func (p provider) host(t *testing.T) *hosted {
	h, bin := &hosted{world: &world{T: t}, provider: p}, postgresOfVersion(t, "17")
	h.server = pgtest.Server(t, localpg.Options{Bin: bin, Settings: map[string]string{
		"shared_buffers": "32MB", "shared_preload_libraries": h.compileExtension(bin), "managed.administrators": p.administrators,
	}})
	pgtest.Exec(t, h.server.URL("postgres"), p.roles, "CREATE DATABASE app OWNER "+p.databaseOwner)
	h.admitReplicators()
	if p.lazyStorage {
		pgtest.Exec(t, h.as("postgres"), "SELECT pg_create_physical_replication_slot('wal_proposer_slot', true)")
		background(t, exec.Command(filepath.Join(bin, "pg_receivewal"), "--directory", t.TempDir(), "--synchronous",
			"--slot", "wal_proposer_slot", "--dbname", h.as("postgres")+"&application_name=walproposer"))
		pgtest.Exec(t, h.as("postgres"), "ALTER SYSTEM SET synchronous_standby_names = 'walproposer'", "SELECT pg_reload_conf()")
		h.awaitAsSuperuser("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	}
	return h
}

func (h *hosted) compileExtension(bin string) string {
	headers, err := exec.Command(filepath.Join(bin, "pg_config"), "--includedir-server").Output()
	if err != nil {
		h.Fatalf("this test needs a Postgres 17 with its headers, such as conda-forge's: %v", err)
	}
	folder, err := os.MkdirTemp("", "levada-e2e-") // Postgres may run as another user
	h.must(err)
	h.Cleanup(func() { os.RemoveAll(folder) })
	h.must(os.Chmod(folder, 0o755))
	library := filepath.Join(folder, "managed.so")
	args := []string{"-shared", "-fPIC", "-D_GNU_SOURCE", "-I", strings.TrimSpace(string(headers)), "-o", library, "testdata/managed.c"}
	if runtime.GOOS == "darwin" {
		args = append(args, "-undefined", "dynamic_lookup")
	}
	if said, err := exec.Command("cc", args...).CombinedOutput(); err != nil {
		h.Fatalf("%v: %s", err, said)
	}
	return library
}

func (h *hosted) as(role string) string {
	return strings.Replace(h.server.URL("app"), "postgres@", role+"@", 1)
}

func (h *hosted) awaitAsSuperuser(sql string) {
	conn := pgtest.Connect(h.T, h.as("postgres"))
	h.until(sql, func() (holds bool) {
		h.must(conn.QueryRow(h.ctx(), sql).Scan(&holds))
		return holds
	})
}

// admitReplicators does by an attribute what RDS does in its own build of Postgres. The administrator is left out, or it
// could give the attribute to others.
func (h *hosted) admitReplicators(more ...string) {
	if h.byMembership != "" {
		pgtest.Exec(h.T, h.as("postgres"), `DO $$ DECLARE who name; BEGIN
			FOR who IN SELECT rolname FROM pg_roles WHERE rolname IN ('levada', '`+strings.Join(more, "', '")+`')
				AND pg_has_role(oid, '`+h.byMembership+`', 'usage')
			LOOP EXECUTE format('ALTER ROLE %I REPLICATION', who); END LOOP; END $$`)
	}
}

func (h *hosted) followTheManual() {
	for _, step := range h.example("docs/deploying.md", "CREATE ROLE table_owner") {
		if _, instead, found := strings.Cut(step, "-- on RDS:"); found && h.byMembership != "" {
			step = instead
		}
		pgtest.Exec(h.T, h.as("admin"), step)
	}
	h.admitReplicators()
}

// followDoctor has the administrator run what levada doctor prints for each failure, until it finds none.
func (h *hosted) followDoctor(a app) {
	file := filepath.Join(h.TempDir(), "levada.json")
	h.must(os.WriteFile(file, a.configText(), 0o600))
	var followed []string
	for {
		said := h.levada("doctor", "--upstream", h.as("levada"), "--config", file, "--data", h.TempDir())
		if said.status == 0 {
			return
		}
		fixes := find(said.text, `FAIL .*?: run ((?:GRANT|ALTER|CREATE) .*)`)
		if len(fixes) == 0 || slices.Contains(followed, fixes[0]) {
			h.Fatalf("after %q, doctor says:\n%s", followed, said.text)
		}
		followed = append(followed, fixes...)
		pgtest.Exec(h.T, h.as("admin"), fixes...)
		h.admitReplicators()
	}
}

const (
	hostedTable = `CREATE TABLE todo (id serial PRIMARY KEY, n int); ALTER TABLE todo ENABLE ROW LEVEL SECURITY;
		CREATE TABLE other (id int PRIMARY KEY)`
	todoRules = `{"read": true, "write": true, ` + allColumns + `}`
	allTodos  = `{"from": "todo"}`
)

var hostedApp = app{config: `{"tables": {"todo": {}}, "rules": {"todo": ` + todoRules + `}}`}

func TestTheManualsStepsWorkOnImitationsOfManagedHosts(t *testing.T) {
	for name, p := range providers {
		for _, role := range []string{"levada", "admin"} {
			t.Run(name+" as "+role, func(t *testing.T) {
				t.Parallel()
				h := p.host(t)
				migrate := func(sql string) { pgtest.Exec(t, h.as("admin"), sql) }
				migrate(hostedTable)
				if role == "levada" {
					h.followTheManual()
					migrate = func(sql string) { pgtest.Exec(t, h.as("admin"), "SET ROLE table_owner; "+sql) }
				} else {
					h.admitReplicators("admin")
				}
				h.levada("setup", "--upstream", h.as("admin")).want(0)
				w := start(t, hostedApp, devcluster.Options{Upstream: h.as(role)})
				w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0)
				u := w.connect(1, client.Options{})
				todos := u.complete(allTodos, nil)
				u.save(client.Insert("todo", client.Values{"id": -1, "n": 1}))
				migrate("ALTER TABLE todo ALTER n TYPE int8 USING n + 10; INSERT INTO todo (n) VALUES (2)")
				u.agree(todos, "SELECT * FROM todo ORDER BY id")

				w.levada("pause", "--upstream", w.Upstream).want(0)
				w.levada("resume", "--upstream", w.Upstream, "--whole").want(0, "ids in 1 of your sequences")
				migrate("INSERT INTO todo (n) VALUES (3)")
				u.agree(todos, "SELECT * FROM todo ORDER BY id")
				u.save(client.Insert("todo", client.Values{"id": -2, "n": 4}))
				u.agree(todos, "SELECT * FROM todo ORDER BY id")
				if w.value("SELECT levada.triggered()") != "true" {
					t.Error("the event triggers do not work")
				}

				w.Nodes[0].Kill()
				h.awaitAsSuperuser("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE 'levada-%')")
				w.levada("uninstall", "--upstream", w.Upstream).want(0)
				w.levada("uninstall", "--upstream", h.as("admin")).want(0)
				h.awaitAsSuperuser("SELECT NOT EXISTS (SELECT FROM pg_namespace WHERE nspname LIKE 'levada%')")
			})
		}
	}
}

func TestAManagedHostsAdministratorCanRunEveryFixThatDoctorPrints(t *testing.T) {
	a := app{config: `{"tables": {"todo": {}, "Odd schema.parted": {}},
		"rules": {"Odd schema.parted": {"read": true}, "todo": ` + todoRules + `}}`}
	for name, p := range providers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := p.host(t)
			pgtest.Exec(t, h.as("admin"), hostedTable, `CREATE ROLE levada LOGIN; CREATE SCHEMA "Odd schema";
				CREATE TABLE "Odd schema".parted (id int PRIMARY KEY) PARTITION BY RANGE (id);
				CREATE TABLE "Odd schema".rest PARTITION OF "Odd schema".parted DEFAULT`)
			h.levada("setup", "--upstream", h.as("admin")).want(0)
			h.followDoctor(a)
			w := start(t, a, devcluster.Options{Upstream: h.as("levada")})
			u := w.connect(1, client.Options{})
			u.complete(allTodos, nil)
			u.save(client.Insert("todo", client.Values{"id": -1, "n": 1}))

			// The administrator goes on migrating as itself.
			parted := u.complete(`{"from": "Odd schema.parted"}`, nil)
			pgtest.Exec(t, h.as("admin"), `CREATE TABLE "Odd schema".late (id int PRIMARY KEY); INSERT INTO "Odd schema".late VALUES (1);
				ALTER TABLE "Odd schema".parted ATTACH PARTITION "Odd schema".late FOR VALUES FROM (1) TO (9)`)
			h.followDoctor(a)
			u.agree(parted, `SELECT * FROM "Odd schema".parted`)
			h.followDoctor(app{config: `{"tables": {"todo": {}, "other": {}}}`})

			again := h.levada("setup", "--upstream", h.as("admin"))
			pgtest.Exec(t, h.as("admin"), find(again.text, `must first run (GRANT [^)]*)`)...)
			h.levada("setup", "--upstream", h.as("admin")).want(0)
		})
	}
}

// Levada's role lacks pg_monitor, so it cannot see whether the administrator's migration has committed.
func TestSyncGoesOnBesideAMigrationWhereTheStandbyNeverReportsWhatItHasApplied(t *testing.T) {
	for name, announced := range map[string]bool{"with event triggers": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, a := providers["Neon"].host(t), hostedApp.with("poll_for_migrations", "true")
			pgtest.Exec(t, h.as("admin"), hostedTable)
			h.followTheManual()
			pgtest.Exec(t, h.as("admin"), "REVOKE pg_monitor FROM levada")
			if announced {
				h.levada("setup", "--upstream", h.as("admin")).want(0)
			}
			w := start(t, a, devcluster.Options{Upstream: h.as("levada")})
			w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0, "GRANT pg_monitor")
			u := w.connect(1, client.Options{})
			todos := u.complete(allTodos, nil)

			migration, err := pgtest.Connect(t, h.as("admin")).Begin(w.ctx())
			w.must(err)
			_, err = migration.Exec(w.ctx(), "ALTER TABLE todo SET (fillfactor = 90); SELECT pg_current_xact_id()")
			w.must(err)
			w.exec("INSERT INTO todo (n) VALUES (1)")
			if announced {
				u.agree(todos, "SELECT * FROM todo")
			} else {
				w.until("the log says why commits wait", func() bool {
					return strings.Contains(w.Nodes[0].Output(), "GRANT pg_monitor TO levada")
				})
			}
			w.must(migration.Commit(w.ctx()))
			pgtest.Exec(t, h.as("admin"), "CREATE INDEX CONCURRENTLY by_n ON todo (n)", "DROP INDEX CONCURRENTLY by_n",
				"CREATE TABLE p (id int) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)",
				"ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY")
			u.save(client.Insert("todo", client.Values{"id": -1, "n": 2}))
			u.agree(todos, "SELECT * FROM todo ORDER BY id")
			h.awaitAsSuperuser("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%remote_apply%')")
		})
	}
}

// A provider turns the setting on when the disk is nearly full, and the owner then deletes rows.
func TestTheSlotIsReadWhileTheDatabaseIsReadOnly(t *testing.T) {
	t.Parallel()
	w := start(t, app{ddl: hostedTable + "; INSERT INTO todo (n) VALUES (1)", config: hostedApp.config}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	todos := u.complete(allTodos, nil)
	w.exec("ALTER SYSTEM SET default_transaction_read_only = on")
	w.exec("SELECT pg_reload_conf(), pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'levada-%'")
	w.until("the setting is in force", func() bool { return w.value("SELECT current_setting('transaction_read_only')") == "on" })
	w.exec("BEGIN READ WRITE; DELETE FROM todo; COMMIT")
	end := w.value("SELECT pg_current_wal_lsn()")
	u.agree(todos, "SELECT * FROM todo")
	w.until("the slot is confirmed", func() bool {
		return w.value("SELECT min(confirmed_flush_lsn) >= $1::text::pg_lsn FROM pg_replication_slots", end) == "true"
	})

	write := u.write(client.Insert("todo", client.Values{"id": -1, "n": 2}))
	w.until("status says why the write waits", func() bool {
		return strings.Contains(w.levada("status", "--admin", w.Nodes[0].Admin).text, "read-only")
	})
	w.exec("ALTER SYSTEM RESET default_transaction_read_only")
	w.exec("SELECT pg_reload_conf()")
	w.must(write.Wait(w.ctx()))
}
