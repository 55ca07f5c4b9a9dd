package install_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// A copy of Postgres's files has the original's system identifier and OIDs, so the original looks like its backup.
func TestALaterConfigurationOfAClonedServerClosesTheOriginalsTableUntilAnApply(t *testing.T) {
	f, production := harness.FollowServer(t, localpg.Options{})
	clone := pgtest.Standby(t, production, "clone", localpg.Options{})
	f.Must(clone.Promote(f.Ctx))
	staging := harness.New(t, clone.URL("postgres"), []pg.Table{{Name: "t", Columns: []string{"id"}}})
	_, err := staging.Installation.Apply(f.Ctx, harness.AnySchema)
	f.Must(err)
	staging.Retail(tail.Options{})
	had := staging.Tail.Status().State.Schema
	f.WantError(f.Installation.CloseIfGoneBack(f.Ctx, harness.Ask[string](f, "select database from levada.meta"), had), pg.ErrEpochEnded)
	wantClosed(f, "t")
	_, err = f.Installation.Apply(f.Ctx, harness.AnySchema)
	f.Must(err)
	wantClosed(f)
}
