package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/row"
)

func TestSyncNewColumnsTakesNoHiddenColumnThatAnotherTableBringsBack(t *testing.T) {
	t.Parallel()
	const (
		create = "create table t (id int primary key, pin text)"
		remake = "drop table t; " + create
		drop   = "alter table t drop pin"
	)
	for name, c := range map[string]struct {
		before  string   // while only id is listed
		columns []string // the next list
		after   string
		synced  bool
	}{
		"a backup brings it back":        {drop, nil, remake, false},
		"it went with its table":         {"drop table t; create table t (id int primary key)", nil, remake, false},
		"a migration adds that name":     {drop, nil, "alter table t add pin text", true},
		"it was only renamed":            {"alter table t rename pin to code", nil, remake, false},
		"it was never dropped":           {remake, nil, remake, true},
		"it is listed once it is back":   {drop + "; " + remake, []string{"id", "pin"}, "select", true},
		"the list goes after its return": {drop + "; " + remake, nil, remake, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, pgtest.Database(t, create), []pg.Table{{Name: "t", Columns: []string{"id"}}})
			f.Tail.Close() // or it could deadlock with the migrations
			f.Exec(c.before)
			_, err := harness.New(t, f.URL, []pg.Table{{Name: "t", Columns: c.columns, SyncNewColumns: c.columns == nil}}).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
			f.Must(err)
			f.Exec(c.after)
			f.WantSameEpoch()
			if synced := f.Schema.Table("t").Column("pin") >= 0; synced != c.synced {
				t.Errorf("the column is synced: %t", synced)
			}
		})
	}
}
