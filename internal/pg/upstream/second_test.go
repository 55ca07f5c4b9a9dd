package upstream

import (
	"errors"
	"reflect"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

const noSecondSlot = "count(*) = 0 from pg_replication_slots where slot_name = " + secondNameSQL

// second returns a fixture that follows a second Tail, with a copy of its own.
func (f *fixture) second() *fixture {
	f.Helper()
	second := *f
	var err error
	second.tail, err = f.db.SecondTail(f.ctx, TailOptions{})
	f.must(err)
	f.Cleanup(second.tail.Close)
	second.recopy()
	return &second
}

func TestASecondTailerNotesGrantsThatComeWhileItReads(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	other := newFixture(t, f.url, tables("t")).db
	tail, err := other.SecondTail(f.ctx, TailOptions{})
	f.must(err)
	t.Cleanup(tail.Close)
	f.exec("create function levada.claim(text) returns boolean return true", "grant execute on function levada.claim to pg_monitor")
	f.await("it knows the role", func() bool {
		known := other.past.backends.Load()
		return known != nil && len(known.roles) == 1
	})
}

func TestSecondTailGivesTheSameCommitsAndOutlivesTheFirst(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	second := f.second()
	_, err := f.db.SecondTail(f.ctx, TailOptions{})
	f.wantError(err, ErrSlotBusy)

	f.version = second.version
	f.exec("insert into t values (3)", "update t set v = 'x'", "delete from t where id = 3")
	for ops := 0; ops < 5; {
		one, err := f.step()
		f.must(err)
		if one.Version == 0 {
			continue
		}
		two, err := second.step()
		for ; err == nil && two.Version == 0; two, err = second.step() {
		}
		ops += len(one.Ops)
		if one.Line == two.Line {
			t.Fatalf("both have the line %q", one.Line)
		}
		if two.Line = one.Line; err != nil || !reflect.DeepEqual(one, two) {
			t.Fatalf("the first gave %+v, and the second %+v, %v", one, two, err)
		}
	}
	f.tail.Close()
	f.exec("insert into t values (4)")
	second.verify()
	second.tail.Close()
	f.awaitSQL(noSecondSlot)
}

func TestSecondSlotGoesWithAHolderThatFallsSilent(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	silent, err := (&Tail{db: f.db, epoch: f.tail.epoch, second: true}).openStream(f.ctx, "", false)
	f.must(err)
	defer silent.Socket.Close()
	_, err = f.db.SecondTail(f.ctx, TailOptions{})
	f.wantError(err, ErrSlotBusy)
	f.awaitSQL(noSecondSlot)
	f.second().verify()
}

// Nothing but the new tailer knows that the epoch is over, and nothing is written while there is no publication.
func TestSecondTailStopsWhereItsEpochIsReplaced(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	second := f.second()
	f.tail.Close()
	f.exec("select pg_drop_replication_slot("+slotNameSQL+")", "delete from levada.mark")
	f.retail(TailOptions{})
	f.exec("insert into t values (3)")
	ops, err := second.untilFailure()
	f.wantError(err, ErrEpochEnded, "replaced")
	if len(ops) > 0 {
		t.Fatalf("gave %+v of the next epoch", ops)
	}
	f.recopy()
	f.verify()
}

func TestSecondTailLeavesASlotForAFirstCopy(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{Settings: map[string]string{"max_replication_slots": "2"}})
	if _, err := f.db.SecondTail(f.ctx, TailOptions{}); !errors.Is(err, ErrNoRoomForSecond) {
		t.Fatal(err)
	}
}

func TestSecondTailWaitsForTheStandbyAndLeavesTheFailoverSlotAlone(t *testing.T) {
	t.Parallel()
	f, primary, standby := followWithFailoverSlot(t)
	second := f.second()
	before := second.commitAlone(standby)
	f.awaitStuck()
	second.awaitStuck()
	primary.Kill()
	if ops, _ := second.untilFailure(); second.version > before {
		t.Fatalf("delivered %+v, which the standby lacks", ops)
	}
	f.must(standby.Restart(f.ctx))
	f.must(standby.Promote(f.ctx))
	f.url = standby.URL("postgres")
	f.awaitSQL(noSecondSlot)
	f.wantSameEpoch()
	f.second().verify()
}
