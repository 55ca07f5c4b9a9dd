package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A copy of Postgres's files has the original's system identifier and OIDs, so the original looks like its backup.
func TestALaterConfigurationOfAClonedServerClosesTheOriginalsTableUntilAnApply(t *testing.T) {
	f, production := followServer(t, localpg.Options{})
	clone := pgtest.Standby(t, production, "clone", localpg.Options{})
	f.must(clone.Promote(f.ctx))
	staging := newFixture(t, clone.URL("postgres"), []Table{{Name: "t", Columns: []string{"id"}}})
	_, err := staging.db.Installation.Apply(f.ctx, anySchema)
	f.must(err)
	staging.retail(TailOptions{})
	had := staging.tail.state.Load().schema
	f.wantError(f.db.Installation.CloseIfGoneBack(f.ctx, ask[string](f, "select database from levada.meta"), had), ErrEpochEnded)
	f.wantClosed("t")
	_, err = f.db.Installation.Apply(f.ctx, anySchema)
	f.must(err)
	f.wantClosed()
}
