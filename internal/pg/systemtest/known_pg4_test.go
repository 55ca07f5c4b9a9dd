//go:build knownbugs

package systemtest

import (
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAPolledRewriteForOneColumnHidesNoOther(t *testing.T) {
	if len(harness.FollowOwnServer(t, false, harness.Archived+"analyze t", harness.Tables("t")).BackfilledIn("t", "alter table t alter votes type bigint")) > 1 {
		t.Error("a column that had not changed was backfilled")
	}
}

// This shows on Postgres 15.20, which writes the catalog's rows of all later columns anew.
func TestARewriteHidesNoLaterColumn(t *testing.T) {
	for _, c := range []struct {
		name      string
		triggered bool
		synced    []pg.Table
		ddl       string
		table     string
	}{
		{"polled", false, []pg.Table{{Name: "m", Columns: []string{"id", "v"}}}, "alter table m alter n type text", "m"},
		{"not analyzed", true, harness.MigratedTables, "alter table m alter n type int using n + 1", "m"},
		{"partitioned and not analyzed", true, harness.MigratedTables, "alter table t alter secret type text", "t"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := harness.FollowOwnServer(t, c.triggered, harness.Migrated, c.synced)
			if slices.Contains(f.BackfilledIn(c.table, c.ddl), "v") {
				t.Error("a column that had not changed was backfilled")
			}
		})
	}
}
