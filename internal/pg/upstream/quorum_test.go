package upstream

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAFormerPrimaryThatRunsOnWithAQuorumConfirmsNoEpoch(t *testing.T) {
	t.Parallel()
	f, old := followServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "a", localpg.Options{})
	pgtest.Standby(t, old, "b", localpg.Options{})
	f.set("synchronous_standby_names", "ANY 1 (a, b)")
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.must(next.Promote(f.ctx))
	f.awaitSQL("count(*) = 0 from pg_stat_replication where application_name = 'a'")
	if _, err := f.db.ConfirmEpoch(f.ctx, f.tail.Epoch().ID); !errors.Is(err, ErrStandbyAway) {
		t.Errorf("the former primary is believed: %v", err)
	}
}
