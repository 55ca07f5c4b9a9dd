package tail_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

const noSecondSlot = "count(*) = 0 from pg_replication_slots where slot_name = " + pg.SecondNameSQL

// followSecond returns a fixture that follows a second Tail, with a copy of its own.
func followSecond(f *harness.Fixture) *harness.Fixture {
	f.Helper()
	second := *f
	second.IsSecond = true
	var err error
	second.Tail, err = f.Source.Second(f.Ctx, tail.Options{})
	f.Must(err)
	f.Cleanup(second.Tail.Close)
	second.Recopy()
	return &second
}

func TestASecondTailerNotesGrantsThatComeWhileItReads(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	other := harness.New(t, f.URL, harness.Tables("t")).Source
	tail, err := other.Second(f.Ctx, tail.Options{})
	f.Must(err)
	t.Cleanup(tail.Close)
	f.Exec("create function levada.claim(text) returns boolean return true", "grant execute on function levada.claim to pg_monitor")
	f.Await("it knows the role", func() bool {
		known := other.Backends().Load()
		return known != nil && len(known.Roles()) == 1
	})
}

func TestSecondTailGivesTheSameCommitsAndOutlivesTheFirst(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	second := followSecond(f)
	_, err := f.Source.Second(f.Ctx, tail.Options{})
	f.WantError(err, pg.ErrSlotBusy)

	f.Version = second.Version
	f.Exec("insert into t values (3)", "update t set v = 'x'", "delete from t where id = 3")
	for ops := 0; ops < 5; {
		one, err := f.Step()
		f.Must(err)
		if one.Version == 0 {
			continue
		}
		two, err := second.Step()
		for ; err == nil && two.Version == 0; two, err = second.Step() {
		}
		ops += len(one.Ops)
		if one.Line == two.Line {
			t.Fatalf("both have the line %q", one.Line)
		}
		if two.Line = one.Line; err != nil || !reflect.DeepEqual(one, two) {
			t.Fatalf("the first gave %+v, and the second %+v, %v", one, two, err)
		}
	}
	f.Tail.Close()
	f.Exec("insert into t values (4)")
	second.Verify()
	second.Tail.Close()
	f.AwaitSQL(noSecondSlot)
}

func TestSecondSlotGoesWithAnOwnerThatFallsSilent(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t")).WithRealLease()
	silent, err := tail.TailOpenStream(f.Tail.Sibling(f.Ctx, f.Source, true), f.Ctx, "", false)
	f.Must(err)
	defer silent.Socket.Close()
	_, err = f.Source.Second(f.Ctx, tail.Options{})
	f.WantError(err, pg.ErrSlotBusy)
	f.AwaitSQL(noSecondSlot)
	followSecond(f).Verify()
}

// Nothing but the new tailer knows that the epoch is over, and nothing is written while there is no publication.
func TestSecondTailStopsWhereItsEpochIsReplaced(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	second := followSecond(f)
	f.Tail.Close()
	f.Exec("select pg_drop_replication_slot("+pg.SlotNameSQL+")", "delete from levada.mark")
	f.Retail(tail.Options{})
	f.Exec("insert into t values (3)")
	ops, err := second.UntilFailure()
	f.WantError(err, pg.ErrEpochEnded, "replaced")
	if len(ops) > 0 {
		t.Fatalf("gave %+v of the next epoch", ops)
	}
	f.Recopy()
	f.Verify()
}

func TestSecondTailLeavesASlotForAFirstCopy(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{Settings: map[string]string{"max_replication_slots": "2"}})
	if _, err := f.Source.Second(f.Ctx, tail.Options{}); !errors.Is(err, tail.ErrNoRoomForSecond) {
		t.Fatal(err)
	}
}

func TestSecondTailWaitsForTheStandbyAndLeavesTheFailoverSlotAlone(t *testing.T) {
	t.Parallel()
	f, primary, standby := followWithFailoverSlot(t)
	second := followSecond(f)
	before := commitAlone(second, standby)
	awaitStuck(f)
	awaitStuck(second)
	primary.Kill()
	if ops, _ := second.UntilFailure(); second.Version > before {
		t.Fatalf("delivered %+v, which the standby lacks", ops)
	}
	f.Must(standby.Restart(f.Ctx))
	f.Must(standby.Promote(f.Ctx))
	f.URL = standby.URL("postgres")
	f.AwaitSQL(noSecondSlot)
	f.WantSameEpoch()
	followSecond(f).Verify()
}
