package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func loseSlot(f *harness.Fixture, meanwhile ...string) {
	f.Helper()
	f.CatchUp()
	f.Tail.Close()
	f.AwaitSQL("not active from pg_replication_slots where slot_name = " + pg.SlotNameSQL)
	f.Exec("select pg_drop_replication_slot(" + pg.SlotNameSQL + ")")
	f.Exec(meanwhile...)
}

func TestLostSlotLeavesAGap(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	loseSlot(f, "update t set v = v || 'x'")
	f.WantGap(tail.Options{})
	_, err := snapshot.FindBase(f.Ctx, f.DB, f.Tail.Epoch().ID, f.Version, f.Tail.History(), f.Schema)
	f.WantError(err, snapshot.ErrCannotMend, "no slot was lost")
}

func TestASlotThatWasBeingReplacedIsMadeAgain(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	loseSlot(f, "alter table t add n int default random()", "alter table levada.revision add check (false) not valid")
	if _, err := f.Source.Tail(f.Ctx, tail.Options{}); pg.SQLState(err) != "23514" {
		t.Fatalf("the first attempt ended with %v", err)
	}
	f.Exec("alter table levada.revision drop constraint revision_check",
		"select setval('levada.confirmed', "+pg.SlotPositionSQL+")")
	f.WantGap(tail.Options{})
	if f.Schema.Table("t").Column("n") < 0 {
		t.Errorf("the migration in the gap was missed: %s", f.Schema.Text())
	}
}

func TestSecondTailStopsAtAGap(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	second := followSecond(f)
	loseSlot(f)
	f.Retail(tail.Options{})
	f.Exec("insert into t values (3)")
	ops, err := second.UntilFailure()
	if f.WantError(err, tail.ErrRestart, "replaced"); len(ops) > 0 || second.Version >= f.Tail.Start() {
		t.Fatalf("gave %+v, up to %d, of a slot that starts at %d", ops, second.Version, f.Tail.Start())
	}
}

// The files of a backup have no slot, and nothing else shows what was lost with them.
func TestALostSlotAfterARestartStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f, server := harness.FollowServer(t, localpg.Options{})
	loseSlot(f)
	server.Shutdown()
	f.Must(server.Restart(f.Ctx))
	f.WantNewEpoch(tail.Options{})
}

func TestOnlyACopyThatSharesAMarkIsRepaired(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	loseSlot(f)
	f.Retail(tail.Options{})
	epoch, history := f.Tail.Epoch().ID, f.Tail.History()
	for _, other := range []uint64{0, history - 1} {
		_, err := snapshot.FindBase(f.Ctx, f.DB, epoch, f.Version, other, f.Schema)
		f.WantError(err, snapshot.ErrCannotMend, "no mark")
	}
	_, err := snapshot.FindBase(f.Ctx, f.DB, epoch, 1, history, f.Schema)
	f.WantError(err, snapshot.ErrCannotMend, "no mark")

	unrecorded := f.Schema.Clone()
	unrecorded.Number++
	_, err = snapshot.FindBase(f.Ctx, f.DB, epoch, f.Version, history, unrecorded)
	f.WantError(err, pg.ErrEpochEnded, "second tailer")
	f.WantNewEpoch(tail.Options{})
}

// After a restart, the first commits that a tailer gives are from before its first mark.
func TestACopyFromBeforeTheFirstMarkOfARunIsRepaired(t *testing.T) {
	t.Parallel()
	f, server := harness.FollowServer(t, localpg.Options{})
	f.CatchUp()
	version := f.Version
	f.Tail.Close()
	f.Must(server.Restart(f.Ctx))
	f.Retail(tail.Options{})
	loseSlot(f)
	f.Retail(tail.Options{})
	_, err := snapshot.FindBase(f.Ctx, f.DB, f.Tail.Epoch().ID, version, f.Tail.History(), f.Schema)
	f.Must(err)
}

// The tailer may know of less than some node has.
func TestACopyFromPastAFailoversBranchEndsTheEpoch(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL("synchronous from levada.epoch")
	f.CatchUp()
	f.Tail.Close()
	primary.Kill()
	f.Must(standby.Promote(f.Ctx))
	old, history, line, version, schema := f.Tail.Epoch().ID, f.Tail.History(), f.Line, f.Version, f.Schema
	f = harness.New(t, standby.URL("postgres"), harness.Tables("t"))
	f.Retail(tail.Options{SeenEpoch: old, SeenVersion: version})
	f.Must(epochs.CheckCopy(f.Ctx, f.DB, old, line, version))
	_, err := snapshot.FindBase(f.Ctx, f.DB, old, version, history, schema)
	f.Must(err)
	err = epochs.CheckCopy(f.Ctx, f.DB, old, line, harness.Ask[uint64](f, "select position + 1 from levada.mark where number = -1"))
	f.WantError(err, pg.ErrEpochEnded, epochs.ReasonForked)
	f.WantNewEpoch(tail.Options{})
}

func TestANoteThatReusesANumberInAGapStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	const renote = "select levada.renote('t', '{}', false)"
	f.Exec("create table backup as table levada.synced", "alter table t add n int")
	const number = "select (note->'number')::int8 from levada.synced where name = 't'"
	was := harness.Ask[uint64](f, number)
	loseSlot(f, "truncate levada.synced cascade; insert into levada.synced table backup")
	for harness.Ask[uint64](f, number) < was {
		f.Exec(renote)
	}
	f.WantNewEpoch(tail.Options{})
}
