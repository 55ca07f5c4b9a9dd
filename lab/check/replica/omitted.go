package replica

import (
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
)

// fillIn completes the cells of a row that an insert or an upsert makes, and returns how each of its columns is seen.
// An upsert's row may be in Postgres already, with any values.
func (t *Table) fillIn(verb string, gives func(*pgdata.Column) bool, cells []pgdata.Cell) []pgdata.Sight {
	sights := make([]pgdata.Sight, len(t.Sent))
	for i, c := range t.Sent {
		switch {
		case gives(c):
		case verb == "upsert":
			sights[i] = pgdata.Unknown
		case slices.Contains(t.guarded, i):
			cells[i], sights[i] = c.Omitted.Value, max(c.Omitted.Sight, pgdata.Perhaps)
		default:
			cells[i], sights[i] = c.Omitted.Value, c.Omitted.Sight
		}
	}
	return sights
}

// afterUpdate returns how each column is seen once a write has given some.
func (r *Row) afterUpdate(gives func(*pgdata.Column) bool) []pgdata.Sight {
	sights := slices.Clone(r.Sights)
	for i := range sights {
		if gives(r.Table.Sent[i]) {
			sights[i] = pgdata.Given
		}
	}
	return sights
}

func (r *Row) SightOf(column int) pgdata.Sight {
	if r.Sights == nil {
		return pgdata.Given
	}
	return r.Sights[column]
}

// IsSortedByUnknown reports whether only Postgres can tell a row's place in a query's order.
func (r *Row) IsSortedByUnknown(q *translate.Query) bool {
	for i, c := range r.Table.Sent {
		if r.SightOf(i) == pgdata.Unknown && slices.ContainsFunc(q.Order, func(term []string) bool { return slices.Contains(q.Stored(term[0]), c.Name) }) {
			return true
		}
	}
	return false
}
