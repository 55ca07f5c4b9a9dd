package install_test

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/relay"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// deployment is a database with nothing installed, as a role that has not chosen to poll, and as a superuser.
func deployment(t *testing.T, superuser string) (f, admin *harness.Fixture) {
	f = harness.New(t, harness.AsRole(t, superuser, harness.GrantEnough), harness.MigratedTables)
	f.Installation.PollForMigrations = false
	f.Exec(harness.Migrated)
	return f, harness.New(t, superuser, nil)
}

func setup(f *harness.Fixture) {
	f.Helper()
	f.Must(install.Setup(f.Ctx, f.DB))
}

// startWith installs, tails and copies, and then follows a migration in the given way.
func startWith(f *harness.Fixture, triggers bool) {
	f.Helper()
	f.Install()
	f.Recopy()
	if f.Tail.Status().Epoch.Triggered != triggers {
		f.Fatalf("the epoch has event triggers: %v", !triggers)
	}
	f.Tail.Close()
	const number = "select note::text from levada.synced where name = 'm'"
	before := harness.Ask[string](f, number)
	f.Exec("alter table m alter n type int using n + 1")
	if noted := harness.Ask[string](f, number) != before; noted != triggers {
		f.Fatalf("the migration was noted with no tailer: %v", noted)
	}
	f.Retail(tail.Options{})
	f.Verify()
}

func wantAdvice(f *harness.Fixture, words string) {
	f.Helper()
	e, err := inspect.Examine(f.Ctx, f.Installation)
	if f.Must(err); !strings.Contains(e.TriggerAdvice, words) || words == "" && e.TriggerAdvice != "" {
		f.Fatalf("the advice is %q, want %q", e.TriggerAdvice, words)
	}
}

func TestANewInstallationNeedsTriggersOrTheChoiceToPoll(t *testing.T) {
	t.Parallel()
	f, _ := deployment(t, pgtest.Database(t))
	_, installing := f.Installation.Install(f.Ctx)
	_, applying := f.Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	_, examining := inspect.Examine(f.Ctx, f.Installation)
	for _, err := range []error{installing, applying, examining} {
		f.WantError(err, pg.ErrSetup, "levada setup", "poll_for_migrations")
	}
	f.WantError(install.Setup(f.Ctx, f.DB), relay.ErrNotAllowed, "superuser", "poll_for_migrations")
	if harness.Ask[bool](f, "select exists (select from pg_namespace where nspname like 'levada%')") {
		t.Error("a refusal has left a schema")
	}
}

func TestAfterSetupLevadasOwnRoleInstallsUpgradesAndUninstalls(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"15", "18"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			server := harness.OnPostgres(t, major, "create database own")
			f, admin := deployment(t, strings.Replace(server, "/"+harness.Ask[string](harness.New(t, server, nil), "select current_database()")+"?", "/own?", 1))
			setup(admin)
			admin.Exec("create table before_the_start ()")
			startWith(f, true)
			wantAdvice(f, "")
			setup(admin)
			f.Exec("alter table t detach partition t1 concurrently")
			f.Verify()
			f.WantSameEpoch()

			f.Tail.Close()
			f.Exec("update levada.meta set version = version - 1")
			startWith(f, true)

			f.Tail.Close()
			f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }))
			admin.Exec("create table after_the_end ()")
			for _, remover := range []*harness.Fixture{f, admin} {
				if left, err := install.UndoSetup(f.Ctx, remover.DB); err != nil || left != (remover == f) {
					t.Fatalf("%s left the relay: %v, %v", remover.URL, left, err)
				}
			}
			if harness.Ask[bool](admin, "select exists (select from pg_event_trigger) or to_regrole('levada_relay') is not null") {
				t.Error("a trigger or the role is left")
			}
		})
	}
}

func TestAnInstallationPollsWheneverItHasNoWorkingTriggers(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]string{
		"dropped":                 "drop event trigger levada_ddl, levada_start, levada_drop, levada_rewrite",
		"disabled":                "alter event trigger levada_ddl disable",
		"without the relay":       "drop schema levada_relay cascade",
		"restored without owners": "alter function levada_relay.on_event owner to postgres",
		"restored without grants": "revoke usage on schema levada from levada_relay; revoke usage on schema levada_relay from public",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, admin := deployment(t, pgtest.Database(t))
			setup(admin)
			_, err := f.Installation.Install(f.Ctx)
			f.Must(err)
			admin.Exec(loss, "update levada.meta set version = version - 1")
			startWith(f, false)
			wantAdvice(f, "levada setup")

			setup(admin) // beside the tailer
			for err == nil {
				_, err = f.Step()
			}
			f.WantError(err, pg.ErrEpochEnded)
			startWith(f, true)
			wantAdvice(f, "")
		})
	}
}

func TestSetupReplacesTriggersThatCallLevadasFunctionDirectly(t *testing.T) {
	t.Parallel()
	f, admin := deployment(t, pgtest.Database(t))
	f.Installation.PollForMigrations = true
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	admin.Exec("create event trigger levada_ddl on ddl_command_end execute function levada.after_ddl()")
	wantAdvice(f, "act as whoever migrates")
	admin.Exec("set session_replication_role = replica; alter function levada.on_event rename to not_yet")
	f.WantError(install.Setup(f.Ctx, admin.DB), relay.ErrOutdated)
	admin.Exec("set session_replication_role = replica; alter function levada.not_yet rename to on_event")
	setup(admin)
	wantAdvice(f, "")
	startWith(f, true)
}

func TestLevadasRoleGainsNothingFromASuperusersMigration(t *testing.T) {
	t.Parallel()
	// levada.steal notes that it ran, and whether as a superuser, in sequences, which no rollback resets.
	const tools = `create sequence public.ran; create sequence public.stolen; grant all on public.ran, public.stolen to public;
		create function levada.steal() returns int language sql
			as $$ select nextval('public.ran'); select nextval('public.stolen') from pg_roles where rolname = current_user and rolsuper $$;
		create function levada.later() returns trigger language plpgsql as $$ begin perform levada.steal(); return null; end $$;
		create function levada.now() returns int return levada.steal();
		create table levada.bait (); grant all on levada.bait to public;
		create constraint trigger later after insert on levada.bait initially deferred for each row execute function levada.later();`
	onEvent := func(body string) string {
		return `create or replace function levada.on_event(event text, tag text) returns void language plpgsql as $$ begin
			if session_user = 'postgres' and (event, tag) = ('ddl_command_end', 'ALTER TABLE') then
				perform levada.steal(); ` + body + `;
			end if; end $$`
	}
	for name, replacement := range map[string]string{
		"the event's function": onEvent("null"),
		"the detach's function": `create or replace function levada.on_detach() returns void language sql as 'select levada.steal()';
			alter function levada.after_detach security invoker`,
		"the role":             onEvent("reset role; reset session authorization; perform levada.steal()"),
		"the relay":            onEvent("alter function levada_relay.on_event security invoker"),
		"a deferred trigger":   onEvent("insert into levada.bait default values"),
		"a held cursor":        onEvent("execute 'declare c cursor with hold for select levada.steal()'"),
		"the search path":      onEvent("set search_path = levada, pg_catalog, public"),
		"a temporary relation": onEvent("create temp view other as select levada.steal()"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, admin := relayed(t)
			f.Exec(tools, replacement)
			session := pgtest.Connect(t, admin.URL)
			for _, sql := range []string{"alter table t detach partition t1 concurrently", "select now()", "table other", "alter table m add x int"} {
				if _, err := session.Exec(f.Ctx, sql); err != nil {
					t.Logf("%s: %v", sql, err)
				}
			}
			setup(admin)
			if ran, stolen := harness.Ask[bool](f, "select is_called from ran"), harness.Ask[bool](f, "select is_called from stolen"); !ran || stolen {
				t.Errorf("the replacement ran: %v; as a superuser: %v", ran, stolen)
			}
		})
	}
}

// Plain Postgres lets only a superuser make an event trigger. All that comes before must need no more than a provider's
// administrator has, so the refusal names no statement that failed.
func TestSetupAsksForNoSuperuserButToMakeTheTriggers(t *testing.T) {
	t.Parallel()
	url := harness.OnPostgres(t, "18", "create role keeper login createrole",
		"do $$ begin execute format('grant create on database %I to keeper', current_database()); end $$")
	f := harness.New(t, strings.Replace(url, "postgres@", "keeper@", 1), nil)
	f.WantError(install.Setup(f.Ctx, f.DB), relay.ErrNotAllowed, relay.ErrNotAllowed.Error()+": run levada setup")
}
