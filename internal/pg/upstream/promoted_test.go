package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A cluster manager keeps a slot on the new primary for the former one, which may never come back.
func TestAPromotedPrimaryHasNoStandbyAlsoIfItsFirstMintFails(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.tail.Close()
	primary.Kill()
	f.must(standby.Promote(f.ctx))
	f = newFixture(t, standby.URL("postgres"), tables("t"))
	f.exec("select pg_create_physical_replication_slot('former', true)", "alter table levada.revision add check (false) not valid")
	if _, err := f.db.Tail(f.ctx, TailOptions{}); sqlState(err) != "23514" {
		t.Fatalf("the first mint ended with %v", err)
	}
	f.exec("alter table levada.revision drop constraint revision_check")
	f.retail(TailOptions{})
	standbys, err := f.db.Standbys(f.ctx, nil)
	if f.must(err); standbys.Obstacle() != "" {
		t.Fatal(standbys.Obstacle())
	}
	f.recopy()
	f.verify()
}
