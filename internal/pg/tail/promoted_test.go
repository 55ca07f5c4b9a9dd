package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// A cluster manager keeps a slot on the new primary for the former one, which may never come back.
func TestAPromotedPrimaryHasNoStandbyAlsoIfItsFirstMintFails(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.Tail.Close()
	primary.Kill()
	f.Must(standby.Promote(f.Ctx))
	f = harness.New(t, standby.URL("postgres"), harness.Tables("t"))
	f.Exec("select pg_create_physical_replication_slot('former', true)", "alter table levada.revision add check (false) not valid")
	if _, err := f.Source.Tail(f.Ctx, tail.Options{}); pg.SQLState(err) != "23514" {
		t.Fatalf("the first mint ended with %v", err)
	}
	f.Exec("alter table levada.revision drop constraint revision_check")
	f.Retail(tail.Options{})
	standbys, err := install.Standbys(f.Ctx, f.DB, nil)
	if f.Must(err); standbys.Obstacle() != "" {
		t.Fatal(standbys.Obstacle())
	}
	f.Recopy()
	f.Verify()
}
