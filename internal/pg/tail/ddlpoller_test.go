package tail_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// In each state of this database, every value of m.n is step.n. Only the step's change is in the stream.
const (
	stepped = `create table m (id int primary key, n int, v int); create index on m (v) where v > 0;
		insert into m select i, 0, 0 from generate_series(1, 20) i;
		create table step (id int primary key, n int); insert into step values (1, 0)`
	nextStep = "alter table m alter n type int using n + 1; update step set n = n + 1"
)

func followUntriggered(t *testing.T, superuser string) *harness.Fixture {
	url := harness.AsRole(t, superuser, harness.GrantEnough)
	pgtest.Exec(t, url, stepped)
	return harness.Follow(t, url, harness.Tables("m", "step"))
}

// stepsUpTo applies commits as far as a position, checks each version that serves m.n, and returns those after a version.
func stepsUpTo(f *harness.Fixture, after, end uint64) (commits []row.Transaction) {
	f.Helper()
	for f.Version < end {
		tx, err := f.Step()
		f.Must(err)
		if tx.Line = ""; tx.Version > after { // each Tail has its own
			commits = append(commits, tx)
		}
		values := map[string]bool{}
		for _, t := range []*row.Table{f.Schema.Table("m"), f.Schema.Table("step")} {
			for id, r := range f.Copy {
				if t != nil && id.Table == harness.Storage(t) && t.Column("n") >= 0 {
					values[string(r.Cell(t.Column("n")))] = true
				}
			}
		}
		if !tx.More && len(values) != 1 {
			f.Fatalf("version %d has rows from both sides of a migration: %v", tx.Version, values)
		}
	}
	return commits
}

func TestWithoutTheTriggerEveryTailerHidesARewriteFromItsOwnCommit(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	replay := *f
	replay.Recopy()
	second := followSecond(f)
	start := second.Version
	var stop atomic.Bool
	var writer sync.WaitGroup
	conn := pgtest.Connect(t, f.URL)
	writer.Go(func() {
		for i := 0; !stop.Load(); i++ {
			if _, err := conn.Exec(f.Ctx, "update m set v = v + 1 where id = $1", 1+i%20); err != nil {
				t.Error(err)
			}
		}
	})
	defer writer.Wait()
	defer stop.Store(true)
	var first []row.Transaction
	for _, migration := range []string{
		nextStep, "alter table m alter id type int using id + 100", "alter table m alter id type int using id - 100",
		"alter table m add r int; " + nextStep, "alter table m drop r", nextStep,
	} {
		f.Exec(migration)
		f.Await("the table is whole again", func() bool {
			first = append(first, stepsUpTo(f, start, f.Heartbeat())...)
			m := f.Schema.Table("m")
			return m != nil && m.Column("n") >= 0
		})
	}
	stop.Store(true)
	writer.Wait()
	end := first[len(first)-1].Version
	if !reflect.DeepEqual(first, stepsUpTo(second, start, end)) {
		t.Fatal("the second tailer gave other commits")
	}
	second.Tail.Close()
	f.Verify()
	replay.Retail(tail.Options{})
	if !reflect.DeepEqual(first, stepsUpTo(&replay, start, end)) {
		t.Fatal("the next tailer gave other commits")
	}
}

// The copy is taken while no tailer vouches for anything.
func TestALateNoteJoinsNoCommitsAcrossACopy(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.Tail.Close()
	f.Exec("insert into m values (21, 0, 0)")
	f.Recopy()
	f.Exec("update m set v = 1", nextStep, "update m set v = 2")
	f.Retail(tail.Options{})
	stepsUpTo(f, 0, f.Heartbeat())
	f.Verify()
}

func TestCommitsOnBothSidesOfALateNoteMakeOneVersion(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.Tail.Close()
	f.Exec("insert into m values (21, 0, 0)", "alter table m alter id type int using id + 100", "update m set v = 1")
	f.Retail(tail.Options{})
	commits := stepsUpTo(f, 0, f.Heartbeat())
	commits = slices.DeleteFunc(commits, func(tx row.Transaction) bool { return len(tx.Ops) == 0 })
	if n := len(commits[0].Ops); n != 1+1+21+1 {
		t.Fatalf("the first version has %d ops; want a schema, the insert, the updates and another schema", n)
	}
	f.Verify()
}

func TestALockedTableHoldsUpNoOtherCommit(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.Tail.Close()
	f.Exec(nextStep, "create index on m (n) where v < 0")
	next := pgtest.Connect(t, f.URL)
	_, err := next.Exec(f.Ctx, "begin; lock table m")
	f.Must(err)
	f.Retail(tail.Options{})
	stepsUpTo(f, 0, f.Heartbeat())
	_, err = next.Exec(f.Ctx, "commit")
	f.Must(err)
	f.Verify()
	f.Await("the new index is partial", func() bool {
		f.CatchUp()
		partial := func(x *row.Index) bool { return x.Only != nil && x.Order[0].Column == 1 }
		return slices.ContainsFunc(f.Schema.Table("m").Indexes, partial)
	})
}

// The next tailer must know how far commits were delivered, or it would join some of those to the migration's version.
func TestACrashAroundAPolledMigrationKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"wal_writer_delay": "10s"}})
	pgtest.Exec(t, server.URL("postgres"), "create database app")
	f := followUntriggered(t, server.URL("app"))
	crash := func() {
		server.Kill()
		f.Tail.Close()
		f.Must(server.Restart(f.Ctx))
	}
	migrate := func() { f.Exec("update m set v = v + 1", nextStep, "update m set v = v + 1") }
	for _, steps := range [][]func(){{crash, migrate}, {func() { f.Tail.Close() }, migrate, crash}, {crash, migrate, crash, migrate}} {
		f.Exec("update m set id = id + 100")
		f.CatchUp()
		for _, step := range steps {
			step()
		}
		wantStepsInTheSameEpoch(f)
	}
}

func TestAFailoverAroundAPolledMigrationKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{Bin: harness.PostgresBin(t, "17")})
	f := harness.FollowAs(t, primary.URL("postgres"), true, stepped, harness.Tables("m", "step"))
	standby := pgtest.Standby(t, primary, "second", localpg.Options{Settings: pgtest.SlotSync(t, primary)})
	say(f, failover.MayPromote, "second")
	f.AwaitSQL("synchronous from levada.epoch")
	awaitSlotOn(f, standby)
	f.Exec("update m set id = id + 100")
	f.CatchUp()
	standby.Kill()
	primary.Kill()
	f.Tail.Close()
	f.Must(standby.Restart(f.Ctx))
	f.Must(standby.Promote(f.Ctx))
	f.URL = standby.URL("postgres")
	f.Use(harness.New(t, f.URL, harness.Tables("m", "step")).DB)
	f.Exec("set local event_triggers = off; "+nextStep, "update m set v = v + 1")
	wantStepsInTheSameEpoch(f)
}

func wantStepsInTheSameEpoch(f *harness.Fixture) {
	f.Helper()
	epoch := f.Tail.Epoch().ID
	if f.Retail(tail.Options{SeenEpoch: epoch, SeenVersion: f.Version}); f.Tail.Epoch().ID != epoch {
		f.Fatal("the epoch has ended")
	} else if f.Tail.Start() > f.Version {
		f.Fatalf("the tail starts at %d, after the copy at %d", f.Tail.Start(), f.Version)
	}
	stepsUpTo(f, 0, f.Heartbeat())
	f.Verify()
}

// The migration's own commit is in the stream, and no snapshot shows it, for as long as it waits for a standby.
func TestNothingIsVouchedForUntilASnapshotShowsIt(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app")
	f, admin := followUntriggered(t, server.URL("app")), harness.New(t, server.URL("app"), nil)
	admin.Set("synchronous_standby_names", "absent")
	admin.AwaitSQL("exists (select from pg_stat_activity where wait_event = 'SyncRep')")
	f.Tail.Close()
	var migrator sync.WaitGroup
	conn := pgtest.Connect(t, f.URL)
	migrator.Go(func() { _, _ = conn.Exec(f.Ctx, nextStep) }) // the rows will show whether it went through
	admin.AwaitSQL("exists (select from pg_stat_activity where wait_event = 'SyncRep' and query like 'alter table%')")
	xid := harness.Ask[uint32](admin, "select backend_xid::text::oid from pg_stat_activity where query like 'alter table%'")
	var late []schema.LateNote
	looker, vouched := pgtest.Connect(t, f.URL), make(chan error)
	go func() {
		var err error
		late, err = new(schema.CatalogLook).Vouch(f.Ctx, looker, 0, []uint32{xid})
		vouched <- err
	}()
	admin.AwaitSQL("exists (select from pg_stat_activity where wait_event = 'PgSleep')")
	admin.Set("synchronous_standby_names", "")
	migrator.Wait()
	f.Must(<-vouched)
	if len(late) != 1 {
		t.Fatalf("the late notes are %+v", late)
	}
}

// No rollback undoes the move of a sequence.
func TestALookThatIsCutOffVouchesForNoCommitAfterAMigration(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.Exec("update step set n = n")
	f.Verify()
	f.Tail.Close()
	f.Exec(nextStep, "update m set v = 1 where id = 1")
	f.Exec("begin; select levada.vouch((pg_current_wal_insert_lsn() - '0/0')::bigint, '{}', 0, null); rollback")
	f.Retail(tail.Options{})
	stepsUpTo(f, 0, f.Heartbeat())
}

// The lock holds the look up after it has seen the catalog, as a busy machine could.
func TestALookVouchesForNothingThatCameDuringIt(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.Exec("update step set n = n")
	f.Verify()
	f.Tail.Close()
	f.AwaitSQL("not exists (select from pg_stat_activity where datname = current_database() " +
		"and application_name like 'levada-%')")
	locker := pgtest.Connect(t, f.URL)
	_, err := locker.Exec(f.Ctx, "begin; lock table levada.late")
	f.Must(err)
	looker, vouched := pgtest.Connect(t, f.URL), make(chan error, 1)
	go func() {
		_, err := new(schema.CatalogLook).Vouch(f.Ctx, looker, 1, nil)
		vouched <- err
	}()
	f.AwaitSQL("exists (select from pg_locks where relation = 'levada.late'::regclass and not granted " +
		"and database = (select oid from pg_database where datname = current_database()))")
	f.Exec(nextStep, "update m set v = 1 where id = 1")
	_, err = locker.Exec(f.Ctx, "commit")
	f.Must(errors.Join(err, <-vouched))
	f.Retail(tail.Options{})
	stepsUpTo(f, 0, f.Heartbeat())
}

// The standby is older than what is installed, so it has levada.vouched only from the WAL.
func TestAPromotedStandbyCanMintAndVouch(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"select", "select levada.vouch(1, '{}', 0, '{}')"} {
		primary := pgtest.Server(t, localpg.Options{})
		pgtest.Exec(t, primary.URL("postgres"), "create database app")
		standby := pgtest.Standby(t, primary, "second", localpg.Options{})
		f := followUntriggered(t, primary.URL("app"))
		end := f.Heartbeat()
		harness.New(t, standby.URL("app"), nil).AwaitSQL(fmt.Sprintf("pg_last_wal_replay_lsn() - '0/0' > %d", end))
		primary.Kill()
		f.Must(standby.Promote(f.Ctx))
		f.URL = strings.Replace(f.URL, fmt.Sprint(":", primary.Port()), fmt.Sprint(":", standby.Port()), 1)
		f.Use(harness.New(t, f.URL, harness.Tables("m", "step")).DB)
		f.Exec(first)
		f.WantNewEpoch(tail.Options{})
		f.Exec(nextStep)
		stepsUpTo(f, 0, f.Heartbeat())
	}
}
