package tail_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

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

// Nothing but the new tailer knows that the epoch is over.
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

// heldQueries has each query that contains one of its keys wait until that channel is closed.
type heldQueries map[string]chan struct{}

func (h heldQueries) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	for part, released := range h {
		if strings.Contains(query.SQL, part) {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
	}
	return ctx
}

func (heldQueries) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

// Before 18, Postgres fails at the commit that drops the publication. A Tail that looks for migrations reads ahead, and so
// meets that failure before it has decoded the epoch's end.
func TestSecondTailDecodesItsEpochsEndBeforeALaterFailureOfItsStream(t *testing.T) {
	t.Parallel()
	f := followUntriggered(t, pgtest.Database(t))
	vouching := make(chan struct{})
	other := harness.New(t, f.URL, harness.Tables("m", "step"))
	other.DB.Config.Tracer = heldQueries{"levada.vouch(": vouching, "coalesce(levada.drift(e), '')": nil}
	second, err := other.Source.Second(f.Ctx, tail.Options{})
	f.Must(err)
	t.Cleanup(second.Close)
	f.Tail.Close()
	f.Exec("select pg_drop_replication_slot("+pg.SlotNameSQL+")", "delete from levada.mark")
	f.Retail(tail.Options{})
	f.AwaitSQL(fmt.Sprintf(`count(*) = 0 from pg_replication_slots join pg_stat_replication on pid = active_pid
		where slot_name = %s and sent_lsn - '0/0' < %d`, pg.SecondNameSQL, f.Tail.Start()))
	close(vouching)
	for err == nil {
		_, err = second.Next(f.Ctx)
	}
	f.WantError(err, pg.ErrEpochEnded, "replaced")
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
