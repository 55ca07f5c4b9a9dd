package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/protocol"
)

// wrongLabel describes a label that a client has added to an app's write, if its column has that type in no era.
func (k *checker) wrongLabel(w *write, sent *protocol.Write) string {
	for i, op := range sent.Ops[:min(len(sent.Ops), len(w.ops))] {
		for _, labels := range [][2]map[string]string{{op.Types, w.ops[i].Types}, {op.Seen, w.ops[i].Seen}} {
			for name, label := range labels[0] {
				has := func(e *era) bool {
					return e.label(pgdata.ColumnName{Table: op.Table(), Name: name}) == strings.TrimPrefix(label, "app.")
				}
				if label != labels[1][name] && !slices.ContainsFunc(k.eras, has) {
					return fmt.Sprintf("%q for %s.%s", label, op.Table(), name)
				}
			}
		}
	}
	return ""
}

// label returns how a write names a column's type, or "" if there is no such column.
func (e *era) label(named pgdata.ColumnName) string {
	t, err := e.catalog.Table(named.Table)
	if err != nil {
		return ""
	}
	switch c, err := t.Column(named.Name); {
	case err != nil:
		return ""
	case c.Type.Elem != nil:
		return c.Type.Elem.Name + "[]"
	default:
		return c.Type.Name
	}
}
