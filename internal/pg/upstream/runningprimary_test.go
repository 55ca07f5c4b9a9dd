package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Nothing in it shows the promotion, as lab/plain/running-old-primary.sh finds with no Levada. So it is followed, but the new
// primary vouches for nothing that it delivers, and it takes no client back from there.
func TestAFormerPrimaryThatRunsOnWithAQuorumIsFollowedInAForkOfItsOwn(t *testing.T) {
	t.Parallel()
	f, old := followServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "a", localpg.Options{})
	pgtest.Standby(t, old, "b", localpg.Options{})
	f.set("synchronous_standby_names", "ANY 1 (a, b)")
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.catchUp()
	shared, promoted := f.seen(), newFixture(t, next.URL("postgres"), tables("t"))
	f.await("the standby has that", func() bool { return promoted.has(shared) })
	f.must(next.Promote(f.ctx))

	f.exec("insert into t values (3)")
	if ops := f.catchUp(); len(ops) != 1 || !f.has(f.seen()) {
		t.Fatalf("it gave %v", ops)
	}
	if !promoted.has(shared) || promoted.has(f.seen()) {
		t.Errorf("of the shared past the new primary says %v, and of the fork %v", promoted.has(shared), promoted.has(f.seen()))
	}
	_, err := f.db.ConfirmPrimary(f.ctx, f.tail.Epoch().ID)
	f.wantError(err, ErrStandbyAway)
}
