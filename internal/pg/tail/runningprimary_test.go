package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// Nothing in it shows the promotion, as lab/plain/running-old-primary.sh finds with no Levada. So it is followed, but the new
// primary vouches for nothing that it delivers, and it takes no client back from there.
func TestAFormerPrimaryThatRunsOnWithAQuorumIsFollowedInAForkOfItsOwn(t *testing.T) {
	t.Parallel()
	f, old := harness.FollowServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "a", localpg.Options{})
	pgtest.Standby(t, old, "b", localpg.Options{})
	f.Set("synchronous_standby_names", "ANY 1 (a, b)")
	f.AwaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.CatchUp()
	shared, promoted := seen(f), harness.New(t, next.URL("postgres"), harness.Tables("t"))
	f.Await("the standby has that", func() bool { return has(promoted, shared) })
	f.Must(next.Promote(f.Ctx))

	f.Exec("insert into t values (3)")
	if ops := f.CatchUp(); len(ops) != 1 || !has(f, seen(f)) {
		t.Fatalf("it gave %v", ops)
	}
	if !has(promoted, shared) || has(promoted, seen(f)) {
		t.Errorf("of the shared past the new primary says %v, and of the fork %v", has(promoted, shared), has(promoted, seen(f)))
	}
	_, err := epochs.ConfirmPrimary(f.Ctx, f.DB, f.Tail.Epoch().ID)
	f.WantError(err, epochs.ErrStandbyAway)
}
