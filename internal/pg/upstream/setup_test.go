package upstream

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/relay"
	"github.com/levada-sync/levada/internal/row"
)

// deployment is a database with nothing installed, as a role that has not chosen to poll, and as a superuser.
func deployment(t *testing.T, superuser string) (f, admin *fixture) {
	f = newFixture(t, asRole(t, superuser, grantEnough), migratedTables)
	f.db.Installation.PollForMigrations = false
	f.exec(migrated)
	return f, newFixture(t, superuser, nil)
}

func (f *fixture) setup() {
	f.Helper()
	f.must(Setup(f.ctx, f.db))
}

// startWith installs, tails and copies, and then follows a migration in the given way.
func (f *fixture) startWith(triggers bool) {
	f.Helper()
	f.install()
	f.recopy()
	if f.tail.epoch.triggered != triggers {
		f.Fatalf("the epoch has event triggers: %v", !triggers)
	}
	f.tail.Close()
	const number = "select note::text from levada.synced where name = 'm'"
	before := ask[string](f, number)
	f.exec("alter table m alter n type int using n + 1")
	if noted := ask[string](f, number) != before; noted != triggers {
		f.Fatalf("the migration was noted with no tailer: %v", noted)
	}
	f.retail(TailOptions{})
	f.verify()
}

func (f *fixture) wantAdvice(words string) {
	f.Helper()
	e, err := f.db.Examine(f.ctx)
	if f.must(err); !strings.Contains(e.TriggerAdvice, words) || words == "" && e.TriggerAdvice != "" {
		f.Fatalf("the advice is %q, want %q", e.TriggerAdvice, words)
	}
}

func TestANewInstallationNeedsTriggersOrTheChoiceToPoll(t *testing.T) {
	t.Parallel()
	f, _ := deployment(t, pgtest.Database(t))
	_, installing := f.db.Installation.Install(f.ctx)
	_, applying := f.db.Installation.Apply(f.ctx, func(*row.Schema) error { return nil })
	_, examining := f.db.Examine(f.ctx)
	for _, err := range []error{installing, applying, examining} {
		f.wantError(err, ErrSetup, "levada setup", "poll_for_migrations")
	}
	f.wantError(Setup(f.ctx, f.db), relay.ErrNotAllowed, "superuser", "poll_for_migrations")
	if ask[bool](f, "select exists (select from pg_namespace where nspname like 'levada%')") {
		t.Error("a refusal has left a schema")
	}
}

func TestAfterSetupLevadasOwnRoleInstallsUpgradesAndUninstalls(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"15", "18"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			server := onPostgres(t, major, "create database own")
			f, admin := deployment(t, strings.Replace(server, "/"+ask[string](newFixture(t, server, nil), "select current_database()")+"?", "/own?", 1))
			admin.setup()
			admin.exec("create table before_the_start ()")
			f.startWith(true)
			f.wantAdvice("")
			admin.setup()
			f.exec("alter table t detach partition t1 concurrently")
			f.verify()
			f.wantSameEpoch()

			f.tail.Close()
			f.exec("update levada.meta set version = version - 1")
			f.startWith(true)

			f.tail.Close()
			f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }))
			admin.exec("create table after_the_end ()")
			for _, remover := range []*fixture{f, admin} {
				if left, err := UndoSetup(f.ctx, remover.db); err != nil || left != (remover == f) {
					t.Fatalf("%s left the relay: %v, %v", remover.url, left, err)
				}
			}
			if ask[bool](admin, "select exists (select from pg_event_trigger) or to_regrole('levada_relay') is not null") {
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
			admin.setup()
			_, err := f.db.Installation.Install(f.ctx)
			f.must(err)
			admin.exec(loss, "update levada.meta set version = version - 1")
			f.startWith(false)
			f.wantAdvice("levada setup")

			admin.setup() // beside the tailer
			for err == nil {
				_, err = f.step()
			}
			f.wantError(err, ErrEpochEnded)
			f.startWith(true)
			f.wantAdvice("")
		})
	}
}

func TestSetupReplacesTriggersThatCallLevadasFunctionDirectly(t *testing.T) {
	t.Parallel()
	f, admin := deployment(t, pgtest.Database(t))
	f.db.Installation.PollForMigrations = true
	_, err := f.db.Installation.Install(f.ctx)
	f.must(err)
	admin.exec("create event trigger levada_ddl on ddl_command_end execute function levada.after_ddl()")
	f.wantAdvice("act as whoever migrates")
	admin.exec("set session_replication_role = replica; alter function levada.on_event rename to not_yet")
	f.wantError(Setup(f.ctx, admin.db), relay.ErrOutdated)
	admin.exec("set session_replication_role = replica; alter function levada.not_yet rename to on_event")
	admin.setup()
	f.wantAdvice("")
	f.startWith(true)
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
			f.exec(tools, replacement)
			session := pgtest.Connect(t, admin.url)
			for _, sql := range []string{"alter table t detach partition t1 concurrently", "select now()", "table other", "alter table m add x int"} {
				if _, err := session.Exec(f.ctx, sql); err != nil {
					t.Logf("%s: %v", sql, err)
				}
			}
			admin.setup()
			if ran, stolen := ask[bool](f, "select is_called from ran"), ask[bool](f, "select is_called from stolen"); !ran || stolen {
				t.Errorf("the replacement ran: %v; as a superuser: %v", ran, stolen)
			}
		})
	}
}

// Plain Postgres lets only a superuser make an event trigger. All that comes before must need no more than a provider's
// administrator has, so the refusal names no statement that failed.
func TestSetupAsksForNoSuperuserButToMakeTheTriggers(t *testing.T) {
	t.Parallel()
	url := onPostgres(t, "18", "create role keeper login createrole",
		"do $$ begin execute format('grant create on database %I to keeper', current_database()); end $$")
	f := newFixture(t, strings.Replace(url, "postgres@", "keeper@", 1), nil)
	f.wantError(Setup(f.ctx, f.db), relay.ErrNotAllowed, relay.ErrNotAllowed.Error()+": run levada setup")
}
