package tail_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

const mostLanes = 4

// overlapByHand returns a fence that only the test feeds, with all its lanes, and the id of a transaction that
// snapshots show.
func overlapByHand(f *harness.Fixture) (_ *tail.Fence, xid uint32) {
	m, err := tail.OpenFence(f.Ctx, f.DB, f.Tail.Status().Epoch, false, f.Tail.Guard().Standbys().Load)
	f.Must(err)
	f.Cleanup(m.Close)
	for range mostLanes - 1 {
		f.Must(m.AddTrustedLane(f.Ctx))
	}
	return m, harness.Ask[uint32](f, "select pg_current_xact_id()::xid")
}

func passed(m *tail.Fence) basis {
	return basis{tail.FencePassage(m).Line(), tail.FencePassage(m).Version()}
}

func TestWhicheverFenceEndsLetsAllBeforeItPassAndNoneAfter(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	m, xid := overlapByHand(f)
	draw := rand.New(rand.NewPCG(1, 2))
	var underWay []tail.Move
	var want basis
	for version := uint64(1); version < 100 || len(underWay) > 0; {
		if version < 100 && len(underWay) < mostLanes && draw.IntN(2) == 0 {
			tail.FenceAdd(m, tail.Commit(version, xid, version > 5 && draw.IntN(4) == 0))
			move, err := tail.FenceBegin(m, f.Ctx)
			f.Must(err)
			underWay, version = append(underWay, move), version+1
		} else if len(underWay) > 0 {
			i := draw.IntN(len(underWay))
			if f.Must(tail.FenceFinish(m, f.Ctx, underWay[i])); underWay[i].Version() > want.version {
				want = basis{underWay[i].Line(), underWay[i].Version()}
			}
			underWay = append(underWay[:i], underWay[i+1:]...)
		}
		if passed(m) != want {
			t.Fatalf("%v has passed, and not %v", passed(m), want)
		}
	}
	if !has(f, want) || harness.Ask[bool](f, "select count(*) > count(distinct line) from levada.fence") {
		t.Errorf("for %v there is %s", want, harness.Ask[string](f, "select json_agg(fence)::text from levada.fence"))
	}
}

func TestFencesThatOverlapLetNothingPassThatAFailoverLoses(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		start func(*harness.Fixture, *localpg.Server) *localpg.Server
		waits string // in pg_stat_activity
	}{
		"a synchronous standby": {func(f *harness.Fixture, primary *localpg.Server) *localpg.Server {
			return withStandby(f, primary, nil)
		}, "count(*) filter (where wait_event = 'SyncRep') = 4"},
		"an asynchronous one": {func(f *harness.Fixture, primary *localpg.Server) *localpg.Server {
			standby := pgtest.Standby(f.TB, primary, "spare", localpg.Options{})
			f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
			say(f, failover.MayPromote, "spare")
			f.Await("it is awaited", func() bool { return f.Tail.Guard().Standbys().Load().Awaited() })
			return standby
		}, "bool_and(state = 'idle')"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, primary := harness.FollowServer(t, localpg.Options{})
			standby := c.start(f, primary)
			m, xid := overlapByHand(f)
			failure := make(chan error, 1)
			go func() { failure <- tail.FenceRun(m, f.Ctx) }()
			tail.FenceAdd(m, tail.Commit(1, xid, true))
			tail.FenceAwait(m, f.Ctx, 1)
			kept := passed(m)
			standby.Kill()
			for version := range uint64(mostLanes) {
				tail.FenceAdd(m, tail.Commit(2+version, xid, true))
				f.AwaitSQL(fmt.Sprintf("exists (select from levada.fence where upto = %d)", 2+version))
			}
			f.Await("all wait", func() bool {
				return harness.Ask[bool](f, "select "+c.waits+" from pg_stat_activity where pid = any($1)", m.Pids())
			})
			primary.Kill()
			if err := <-failure; passed(m) != kept {
				t.Fatalf("%v has passed, and then %v", passed(m), err)
			}
			f.Must(standby.Restart(f.Ctx))
			f.Must(standby.Promote(f.Ctx))
			if f.URL = standby.URL("postgres"); !has(f, kept) || has(f, basis{kept.line, 2}) {
				t.Errorf("the standby has %s", harness.Ask[string](f, "select json_agg(fence)::text from levada.fence"))
			}
		})
	}
}

// Another database of the same server stands in for a snapshot of its machine, since it has the same lifetime.
func TestALaneIsAddedOnlyOnTheServerThatTheOthersWriteTo(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	other := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	for database, want := range map[string]error{
		f.DB.Config.Database: nil, other.DB.Config.Database: tail.ErrAnotherServer,
	} {
		db := harness.New(t, f.URL, harness.Tables("t")).DB
		m, err := tail.OpenFence(f.Ctx, db, f.Tail.Status().Epoch, false, f.Tail.Guard().Standbys().Load)
		f.Must(err)
		defer m.Close()
		db.Config.Database = database
		xid := harness.Ask[uint32](f, "select pg_current_xact_id()::xid")
		added := make(chan error, 1)
		go func() { added <- tail.FenceAddLane(m, f.Ctx) }()
		for version := uint64(1); len(added) == 0; version++ {
			tail.FenceAdd(m, tail.Commit(version, xid, true))
			move, err := tail.FenceBegin(m, f.Ctx)
			f.Must(err)
			f.Must(tail.FenceFinish(m, f.Ctx, move))
		}
		if err := <-added; !errors.Is(err, want) || (len(m.Pids()) == 2) != (want == nil) {
			t.Errorf("it has the lanes %v: %v", m.Pids(), err)
		}
	}
}

func TestAPacedTailGivesSmallAndLargeCommitsAlike(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Pace(100 * time.Millisecond)
	for _, rows := range []int{1, 1, 100, 20_000, 1} {
		f.Exec(fmt.Sprintf("insert into t select (select max(id) from t) + i from generate_series(1, %d) i", rows))
		if ops := f.CatchUp(); len(ops) != rows {
			t.Fatalf("of %d rows it gave %d", rows, len(ops))
		}
	}
	f.Verify()
}
