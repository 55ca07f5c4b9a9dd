package upstream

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
	"github.com/levada-sync/levada/internal/row"
)

// In each state of this database, every value of m.n is step.n. Only the step's change is in the stream.
const (
	stepped = `create table m (id int primary key, n int, v int); create index on m (v) where v > 0;
		insert into m select i, 0, 0 from generate_series(1, 20) i;
		create table step (id int primary key, n int); insert into step values (1, 0)`
	nextStep = "alter table m alter n type int using n + 1; update step set n = n + 1"
)

func followUntriggered(t *testing.T, superuser string) *fixture {
	url := asRole(t, superuser, grantEnough)
	pgtest.Exec(t, url, stepped)
	return follow(t, url, tables("m", "step"))
}

// stepsUpTo applies commits as far as a position, checks each version that serves m.n, and returns those after a version.
func (f *fixture) stepsUpTo(after, end uint64) (commits []row.Transaction) {
	f.Helper()
	for f.version < end {
		tx, err := f.step()
		f.must(err)
		if tx.Line = ""; tx.Version > after { // each Tail has its own
			commits = append(commits, tx)
		}
		values := map[string]bool{}
		for _, t := range []*row.Table{f.schema.Table("m"), f.schema.Table("step")} {
			for id, r := range f.copy {
				if t != nil && id.table == storage(t) && t.Column("n") >= 0 {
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
	replay.recopy()
	second := f.second()
	start := second.version
	var stop atomic.Bool
	var writer sync.WaitGroup
	conn := pgtest.Connect(t, f.url)
	writer.Go(func() {
		for i := 0; !stop.Load(); i++ {
			if _, err := conn.Exec(f.ctx, "update m set v = v + 1 where id = $1", 1+i%20); err != nil {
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
		f.exec(migration)
		f.await("the table is whole again", func() bool {
			first = append(first, f.stepsUpTo(start, f.heartbeat())...)
			m := f.schema.Table("m")
			return m != nil && m.Column("n") >= 0
		})
	}
	stop.Store(true)
	writer.Wait()
	end := first[len(first)-1].Version
	if !reflect.DeepEqual(first, second.stepsUpTo(start, end)) {
		t.Fatal("the second tailer gave other commits")
	}
	second.tail.Close()
	f.verify()
	replay.retail(TailOptions{})
	if !reflect.DeepEqual(first, replay.stepsUpTo(start, end)) {
		t.Fatal("the next tailer gave other commits")
	}
}

// The copy is taken while no tailer vouches for anything.
func TestALateNoteJoinsNoCommitsAcrossACopy(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.tail.Close()
	f.exec("insert into m values (21, 0, 0)")
	f.recopy()
	f.exec("update m set v = 1", nextStep, "update m set v = 2")
	f.retail(TailOptions{})
	f.stepsUpTo(0, f.heartbeat())
	f.verify()
}

func TestCommitsOnBothSidesOfALateNoteMakeOneVersion(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.tail.Close()
	f.exec("insert into m values (21, 0, 0)", "alter table m alter id type int using id + 100", "update m set v = 1")
	f.retail(TailOptions{})
	commits := f.stepsUpTo(0, f.heartbeat())
	commits = slices.DeleteFunc(commits, func(tx row.Transaction) bool { return len(tx.Ops) == 0 })
	if n := len(commits[0].Ops); n != 1+1+21+1 {
		t.Fatalf("the first version has %d ops; want a schema, the insert, the updates and another schema", n)
	}
	f.verify()
}

func TestALockedTableHoldsUpNoOtherCommit(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.tail.Close()
	f.exec(nextStep, "create index on m (n) where v < 0")
	next := pgtest.Connect(t, f.url)
	_, err := next.Exec(f.ctx, "begin; lock table m")
	f.must(err)
	f.retail(TailOptions{})
	f.stepsUpTo(0, f.heartbeat())
	_, err = next.Exec(f.ctx, "commit")
	f.must(err)
	f.verify()
	f.await("the new index is partial", func() bool {
		f.catchUp()
		partial := func(x *row.Index) bool { return x.Only != nil && x.Order[0].Column == 1 }
		return slices.ContainsFunc(f.schema.Table("m").Indexes, partial)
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
		f.tail.Close()
		f.must(server.Restart(f.ctx))
	}
	migrate := func() { f.exec("update m set v = v + 1", nextStep, "update m set v = v + 1") }
	for _, steps := range [][]func(){{crash, migrate}, {func() { f.tail.Close() }, migrate, crash}, {crash, migrate, crash, migrate}} {
		f.exec("update m set id = id + 100")
		f.catchUp()
		for _, step := range steps {
			step()
		}
		f.wantStepsInTheSameEpoch()
	}
}

func TestAFailoverAroundAPolledMigrationKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{Bin: postgresBin(t, "17")})
	f := followAs(t, primary.URL("postgres"), true, stepped, tables("m", "step"))
	standby := pgtest.Standby(t, primary, "second", localpg.Options{Settings: pgtest.SlotSync(t, primary)})
	f.say(failover.MayPromote, "second")
	f.awaitSQL("synchronous from levada.epoch")
	f.awaitSlotOn(standby)
	f.exec("update m set id = id + 100")
	f.catchUp()
	standby.Kill()
	primary.Kill()
	f.tail.Close()
	f.must(standby.Restart(f.ctx))
	f.must(standby.Promote(f.ctx))
	f.url = standby.URL("postgres")
	f.db = newFixture(t, f.url, tables("m", "step")).db
	f.exec("set local event_triggers = off; "+nextStep, "update m set v = v + 1")
	f.wantStepsInTheSameEpoch()
}

func (f *fixture) wantStepsInTheSameEpoch() {
	f.Helper()
	epoch := f.tail.Epoch().ID
	if f.retail(TailOptions{SeenEpoch: epoch, SeenVersion: f.version}); f.tail.Epoch().ID != epoch {
		f.Fatal("the epoch has ended")
	} else if f.tail.Start() > f.version {
		f.Fatalf("the tail starts at %d, after the copy at %d", f.tail.Start(), f.version)
	}
	f.stepsUpTo(0, f.heartbeat())
	f.verify()
}

// The migration's own commit is in the stream, and no snapshot shows it, for as long as it waits for a standby.
func TestNothingIsVouchedForUntilASnapshotShowsIt(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app")
	f, admin := followUntriggered(t, server.URL("app")), newFixture(t, server.URL("app"), nil)
	admin.set("synchronous_standby_names", "absent")
	admin.awaitSQL("exists (select from pg_stat_activity where wait_event = 'SyncRep')")
	f.tail.Close()
	var migrator sync.WaitGroup
	conn := pgtest.Connect(t, f.url)
	migrator.Go(func() { _, _ = conn.Exec(f.ctx, nextStep) }) // the rows will show whether it went through
	admin.awaitSQL("exists (select from pg_stat_activity where wait_event = 'SyncRep' and query like 'alter table%')")
	xid := ask[uint32](admin, "select backend_xid::text::oid from pg_stat_activity where query like 'alter table%'")
	var late []lateNote
	l, vouched := &ddlPoller{conn: pgtest.Connect(t, f.url)}, make(chan error)
	go func() { vouched <- l.vouch(f.ctx, &segment{xids: []uint32{xid}}, &late) }()
	admin.awaitSQL("exists (select from pg_stat_activity where wait_event = 'PgSleep')")
	admin.set("synchronous_standby_names", "")
	migrator.Wait()
	f.must(<-vouched)
	if len(late) != 1 {
		t.Fatalf("the late notes are %+v", late)
	}
}

// No rollback undoes the move of a sequence.
func TestALookThatIsCutOffVouchesForNoCommitAfterAMigration(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.exec("update step set n = n")
	f.verify()
	f.tail.Close()
	f.exec(nextStep, "update m set v = 1 where id = 1")
	f.exec("begin; select levada.vouch((pg_current_wal_insert_lsn() - '0/0')::bigint, '{}', 0, null); rollback")
	f.retail(TailOptions{})
	f.stepsUpTo(0, f.heartbeat())
}

// The lock holds the look up after it has seen the catalog, as a busy machine could.
func TestALookVouchesForNothingThatCameDuringIt(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	f.exec("update step set n = n")
	f.verify()
	f.tail.Close()
	f.awaitSQL("not exists (select from pg_stat_activity where datname = current_database() " +
		"and application_name like 'levada-%')")
	locker := pgtest.Connect(t, f.url)
	_, err := locker.Exec(f.ctx, "begin; lock table levada.late")
	f.must(err)
	l, vouched := &ddlPoller{conn: pgtest.Connect(t, f.url)}, make(chan error, 1)
	go func() { vouched <- l.vouch(f.ctx, &segment{position: 1}, new([]lateNote)) }()
	f.awaitSQL("exists (select from pg_locks where relation = 'levada.late'::regclass and not granted " +
		"and database = (select oid from pg_database where datname = current_database()))")
	f.exec(nextStep, "update m set v = 1 where id = 1")
	_, err = locker.Exec(f.ctx, "commit")
	f.must(errors.Join(err, <-vouched))
	f.retail(TailOptions{})
	f.stepsUpTo(0, f.heartbeat())
}

// The standby is older than what is installed, so it has levada.vouched only from the WAL.
func TestAPromotedStandbyCanMintAndVouch(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"select", "select levada.vouch(1, '{}', 0, '{}')"} {
		primary := pgtest.Server(t, localpg.Options{})
		pgtest.Exec(t, primary.URL("postgres"), "create database app")
		standby := pgtest.Standby(t, primary, "second", localpg.Options{})
		f := followUntriggered(t, primary.URL("app"))
		end := f.heartbeat()
		newFixture(t, standby.URL("app"), nil).awaitSQL(fmt.Sprintf("pg_last_wal_replay_lsn() - '0/0' > %d", end))
		primary.Kill()
		f.must(standby.Promote(f.ctx))
		f.url = strings.Replace(f.url, fmt.Sprint(":", primary.Port()), fmt.Sprint(":", standby.Port()), 1)
		f.db = newFixture(t, f.url, tables("m", "step")).db
		f.exec(first)
		f.wantNewEpoch(TailOptions{})
		f.exec(nextStep)
		f.stepsUpTo(0, f.heartbeat())
	}
}
