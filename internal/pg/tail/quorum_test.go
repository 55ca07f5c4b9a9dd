package tail_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAFormerPrimaryThatRunsOnWithAQuorumConfirmsNoEpoch(t *testing.T) {
	t.Parallel()
	f, old := harness.FollowServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "a", localpg.Options{})
	pgtest.Standby(t, old, "b", localpg.Options{})
	f.Set("synchronous_standby_names", "ANY 1 (a, b)")
	f.AwaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.Must(next.Promote(f.Ctx))
	f.AwaitSQL("count(*) = 0 from pg_stat_replication where application_name = 'a'")
	if _, err := epochs.ConfirmPrimary(f.Ctx, f.DB, f.Tail.Epoch().ID); !errors.Is(err, epochs.ErrStandbyAway) {
		t.Errorf("the former primary is believed: %v", err)
	}
}

func TestASilentStandbyOfAQuorumLeavesThePrimaryInDoubt(t *testing.T) {
	t.Parallel()
	f, old := harness.FollowServer(t, localpg.Options{})
	wake := harness.SilenceOneOfAQuorum(t, f, old, localpg.Options{})
	defer wake()

	epoch := f.Tail.Epoch().ID
	_, err := epochs.Confirm(f.Ctx, f.DB, epoch)
	f.Must(err)
	f.Await("the silent standby counts as away", func() bool {
		ctx, cancel := context.WithTimeout(f.Ctx, time.Second)
		defer cancel()
		if _, err = epochs.ConfirmPrimary(ctx, f.DB, epoch); err == nil {
			t.Fatal("the primary is believed on the word of one standby")
		}
		return errors.Is(err, epochs.ErrStandbyAway)
	})
	wake()
	_, err = epochs.ConfirmPrimary(f.Ctx, f.DB, epoch)
	f.Must(err)
}
