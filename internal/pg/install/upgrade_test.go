package install_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// The mutator stays open throughout, so an upgrade that waited for it would fail, and one that held levada.meta meanwhile
// would deadlock with its write of a generated column.
func TestAnUpgradeWaitsForNoMutator(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, `create table t (id int primary key, n int, twice int generated always as (2 * n) stored);
		insert into t values (1, 1)`, harness.Tables("t"))
	f.Tail.Close()
	f.Exec("update levada.meta set version = version - 1")
	mutator := f.Open("select from levada.meta; insert into levada.ledger (client, last) values ('c', 1); update t set n = 2")
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	f.GoOn(mutator, "update t set n = 3; commit")
	if harness.Ask[int](f, "select version from levada.meta") != pg.InstallVersion {
		t.Error("there was no upgrade")
	}
}

// A tailer's look takes its lock and the sequence, which earlier releases did not log, before it reads any table.
func TestAnUpgradeLetsALookOfTheOldTailerFinish(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, "create table t (id int primary key)", harness.Tables("t"))
	f.Tail.Close()
	f.Exec("update levada.meta set version = version - 1", "alter sequence levada.vouched set unlogged")
	look, ended := f.Open("select levada.lock_vouched()"), make(chan error)
	go func() {
		_, err := look.Exec(f.Ctx, `do $$ begin
			while not exists (select from pg_locks where not granted and pg_backend_pid() = any (pg_blocking_pids(pid))) loop
				perform pg_sleep(0.01);
			end loop; end $$; select from levada.epoch; commit`)
		ended <- err
	}()
	_, err := f.Installation.Install(f.Ctx)
	f.Must(<-ended)
	f.Must(err)
}

// The next epoch could not begin before the job's end, so this one must go on until then.
func TestAnUpgradeLeavesTheEpochServingBesideALongJob(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, `create table t (id int primary key); create table unsynced (id int)`, harness.Tables("t"))
	f.Exec("update levada.meta set version = version - 1")
	job, upgraded := f.Open("insert into unsynced values (1)"), make(chan error, 1)
	go func() {
		_, err := f.Installation.Install(f.Ctx)
		upgraded <- err
	}()
	f.Await("the upgrade waits, or is over", func() bool {
		return len(upgraded) > 0 || harness.Ask[bool](f, `select exists (select from pg_stat_activity
			where pid <> pg_backend_pid() and query like 'select pg_snapshot_xmin(pg_current_snapshot()) <%')`)
	})
	f.Exec("insert into t values (1)")
	if ops := f.CatchUp(); len(upgraded) > 0 || len(ops) != 1 {
		t.Fatalf("beside the job, the upgrade has gone ahead, or the tailer got %v", ops)
	}
	f.GoOn(job, "commit")
	f.Must(<-upgraded)
	if harness.Ask[int](f, "select version from levada.meta") != pg.InstallVersion {
		t.Error("there was no upgrade")
	}
}

// In a rolling upgrade the tailers of two releases take turns, and must give a commit the same schema number.
func TestTheStoredConfigurationAloneMakesNoNewSchema(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	draft := f.Tail.Status().State.Draft()
	draft.Edit("levada.ledger").Note.AppliedAt++
	changed, err := draft.Seal()
	if f.Must(err); changed {
		t.Error("there is a new schema")
	}
}

// A restore in place drops only what its dump has, so a later release's function stays beside the dump's.
func TestAnUpgradeReplacesAFunctionOfTwoReleases(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.Exec("create function levada.fill_next(of_epoch text) returns int return 1",
		"create function levada.strayed(note jsonb, wanted jsonb, shape jsonb) returns jsonb return note",
		"update levada.meta set version = version - 1")
	f.Install()
	if left := harness.Ask[int](f, "select count(*) from pg_proc where proname = 'fill_next'"); left != 1 {
		t.Errorf("%d functions have the name", left)
	}
}

// The script's own statements fire the event triggers, at times when the earlier handler lacks the functions that it calls.
func TestAnUpgradeKeepsTheEpochWhateverTheEarlierHandlerMakesOfIt(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.SimpleTable, harness.Tables("t"))
	f.CatchUp()
	f.Tail.Close()
	f.Exec(`create or replace function levada.on_event(event text, tag text) returns void language plpgsql security definer as $$
		begin perform levada.fail_to_note('a function is gone') where to_regproc('levada.stays_unseen') is null; end $$`,
		"update levada.meta set version = version - 1")
	f.Install()
	f.WantGap(tail.Options{})
	f.Exec("alter table t add later int default 1")
	f.AwaitSQL(`(note->>'exact')::bool and note::text like '%later%' from levada.synced where name = 't'`)
}
