//go:build knownbugs

package upstream

import (
	"slices"
	"testing"
)

func TestAPolledRewriteForOneColumnHidesNoOther(t *testing.T) {
	if len(followOwnServer(t, false, archived+"analyze t", tables("t")).backfilledIn("t", "alter table t alter votes type bigint")) > 1 {
		t.Error("a column that had not changed was backfilled")
	}
}

// This shows on Postgres 15.20, which writes the catalog's rows of all later columns anew.
func TestARewriteHidesNoLaterColumn(t *testing.T) {
	for _, c := range []struct {
		name      string
		triggered bool
		synced    []Table
		ddl       string
		table     string
	}{
		{"polled", false, []Table{{Name: "m", Columns: []string{"id", "v"}}}, "alter table m alter n type text", "m"},
		{"not analyzed", true, migratedTables, "alter table m alter n type int using n + 1", "m"},
		{"partitioned and not analyzed", true, migratedTables, "alter table t alter secret type text", "t"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := followOwnServer(t, c.triggered, migrated, c.synced)
			if slices.Contains(f.backfilledIn(c.table, c.ddl), "v") {
				t.Error("a column that had not changed was backfilled")
			}
		})
	}
}
