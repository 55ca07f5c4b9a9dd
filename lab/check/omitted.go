package check

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/history"
)

// lacksValue reports whether the app was shown no value at all in a column, which is not the same as NULL.
func lacksValue(q *translate.Query, row history.Row, c *pgdata.Column) bool {
	if row.Cells == nil {
		return row.Values[c.Name] == nil
	}
	return slices.Contains(row.Absent, c.Name) || !q.Shows(c.Name, false)
}

// mayLack says that a pending update may have changed the source of a generated column.
func (sh *show) mayLack(c *pgdata.Column) bool { return len(sh.pending) > 0 && c.Generated }

// restsOnStandIn reports whether a query names a column in which a pending row may have a stand-in, by which the client
// has then sorted and filtered the row. Such an answer cannot be complete, unless that makes no difference.
func (sh *show) restsOnStandIn() bool {
	for _, w := range sh.pending {
		for _, op := range w.ops {
			_, name := replica.OpTarget(op)
			t, err := sh.schema.Named(name)
			if err != nil || !strings.Contains(sh.Text, `"`+name+`"`) {
				continue
			}
			cells, _ := t.Literals(op.Row)
			if cells == nil {
				continue
			}
			_, held := t.Find(sh.rows, cells)
			for i, c := range t.Sent {
				if held != nil && held.SightOf(i) > pgdata.Known && strings.Contains(sh.Text, `"`+c.Name+`"`) {
					return true
				}
			}
		}
	}
	return false
}
