package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func (f *fixture) loseSlot(meanwhile ...string) {
	f.Helper()
	f.catchUp()
	f.tail.Close()
	f.awaitSQL("not active from pg_replication_slots where slot_name = " + slotNameSQL)
	f.exec("select pg_drop_replication_slot(" + slotNameSQL + ")")
	f.exec(meanwhile...)
}

func TestLostSlotLeavesAGap(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.loseSlot("update t set v = v || 'x'")
	f.wantGap(TailOptions{})
	_, err := f.db.FindBase(f.ctx, f.tail.Epoch().ID, f.version, f.tail.History(), f.schema)
	f.wantError(err, ErrNoRepair, "no slot was lost")
}

func TestASlotThatWasBeingReplacedIsMadeAgain(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.loseSlot("alter table t add n int default random()", "alter table levada.revision add check (false) not valid")
	if _, err := f.db.Tail(f.ctx, TailOptions{}); sqlState(err) != "23514" {
		t.Fatalf("the first attempt ended with %v", err)
	}
	f.exec("alter table levada.revision drop constraint revision_check",
		"select setval('levada.confirmed', "+slotPositionSQL+")")
	f.wantGap(TailOptions{})
	if f.schema.Table("t").Column("n") < 0 {
		t.Errorf("the migration in the gap was missed: %s", f.schema.Text())
	}
}

func TestSecondTailStopsAtAGap(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	second := f.second()
	f.loseSlot()
	f.retail(TailOptions{})
	f.exec("insert into t values (3)")
	ops, err := second.untilFailure()
	if f.wantError(err, ErrRestart, "replaced"); len(ops) > 0 || second.version >= f.tail.Start() {
		t.Fatalf("gave %+v, up to %d, of a slot that starts at %d", ops, second.version, f.tail.Start())
	}
}

// The files of a backup have no slot, and nothing else shows what was lost with them.
func TestALostSlotAfterARestartStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f, server := followServer(t, localpg.Options{})
	f.loseSlot()
	server.Shutdown()
	f.must(server.Restart(f.ctx))
	f.wantNewEpoch(TailOptions{})
}

func TestOnlyACopyThatSharesAMarkIsRepaired(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.loseSlot()
	f.retail(TailOptions{})
	epoch, history := f.tail.Epoch().ID, f.tail.History()
	for _, other := range []uint64{0, history - 1} {
		_, err := f.db.FindBase(f.ctx, epoch, f.version, other, f.schema)
		f.wantError(err, ErrNoRepair, "no mark")
	}
	_, err := f.db.FindBase(f.ctx, epoch, 1, history, f.schema)
	f.wantError(err, ErrNoRepair, "no mark")

	unrecorded := f.schema.Clone()
	unrecorded.Number++
	_, err = f.db.FindBase(f.ctx, epoch, f.version, history, unrecorded)
	f.wantError(err, ErrEpochEnded, "second tailer")
	f.wantNewEpoch(TailOptions{})
}

// After a restart, the first commits that a tailer gives are from before its first mark.
func TestACopyFromBeforeTheFirstMarkOfARunIsRepaired(t *testing.T) {
	t.Parallel()
	f, server := followServer(t, localpg.Options{})
	f.catchUp()
	version := f.version
	f.tail.Close()
	f.must(server.Restart(f.ctx))
	f.retail(TailOptions{})
	f.loseSlot()
	f.retail(TailOptions{})
	_, err := f.db.FindBase(f.ctx, f.tail.Epoch().ID, version, f.tail.History(), f.schema)
	f.must(err)
}

// The tailer may know of less than some node has.
func TestACopyFromPastAFailoversBranchEndsTheEpoch(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("synchronous from levada.epoch")
	f.catchUp()
	f.tail.Close()
	primary.Kill()
	f.must(standby.Promote(f.ctx))
	old, history, line, version, schema := f.tail.Epoch().ID, f.tail.History(), f.line, f.version, f.schema
	f = newFixture(t, standby.URL("postgres"), tables("t"))
	f.retail(TailOptions{SeenEpoch: old, SeenVersion: version})
	f.must(f.db.CheckCopy(f.ctx, old, line, version))
	_, err := f.db.FindBase(f.ctx, old, version, history, schema)
	f.must(err)
	err = f.db.CheckCopy(f.ctx, old, line, ask[uint64](f, "select position + 1 from levada.mark where number = -1"))
	f.wantError(err, ErrEpochEnded, reasonForked)
	f.wantNewEpoch(TailOptions{})
}

func TestANoteThatReusesANumberInAGapStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	const renote = "select levada.renote('t', '{}', false)"
	f.exec("create table backup as table levada.synced", "alter table t add n int")
	const number = "select (note->'number')::int8 from levada.synced where name = 't'"
	was := ask[uint64](f, number)
	f.loseSlot("truncate levada.synced cascade; insert into levada.synced table backup")
	for ask[uint64](f, number) < was {
		f.exec(renote)
	}
	f.wantNewEpoch(TailOptions{})
}
