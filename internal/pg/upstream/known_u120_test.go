//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A copy of Postgres's files has the original's system identifier and OIDs.
func TestALaterConfigurationOfAClonedServerClosesNothingInTheOriginal(t *testing.T) {
	f, production := followServer(t, localpg.Options{})
	clone := pgtest.Standby(t, production, "clone", localpg.Options{})
	f.must(clone.Promote(f.ctx))
	staging := newFixture(t, clone.URL("postgres"), []Table{{Name: "t", Columns: []string{"id"}}})
	_, err := staging.db.Apply(f.ctx, anySchema)
	f.must(err)
	staging.retail(TailOptions{})
	had := staging.tail.state.Load().schema
	if err := f.db.CloseIfGoneBack(f.ctx, ask[string](f, "select database from levada.meta"), had); err != nil {
		t.Fatalf("a node of the clone disturbed the original: %v", err)
	}
}
