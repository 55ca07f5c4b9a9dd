package store

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// overgrown has the tables in which an update has made a row too long. The stream leaves out an update's unchanged values, so
// only the copy can tell. It takes neither that row nor any later change of its table, and so is at no version from then on.
//
// Invariant: while there is such a table, no transaction ends, so nothing is shown or saved. That lasts until a migration has
// taken the table away.
type overgrown struct {
	tables []*row.Table // of the present schema
	limit  int          // row.MaxBytes if it is 0
}

// admits reports whether a row is short enough, and otherwise gives up its table.
func (o *overgrown) admits(t *row.Table, r row.Row) bool {
	if len(r) <= cmp.Or(o.limit, row.MaxBytes) {
		return true
	}
	o.tables = append(o.tables, t)
	return false
}

// follow forgets the tables whose rows a schema no longer has.
func (o *overgrown) follow(schema *row.Schema) {
	for i, t := range o.tables {
		o.tables[i] = schema.Heir(t)
	}
	o.tables = slices.DeleteFunc(o.tables, func(t *row.Table) bool { return t == nil })
}

// asPieces returns transactions of which none ends, from some place on.
func asPieces(transactions []row.Transaction, from int) []row.Transaction {
	transactions = slices.Clone(transactions)
	for i := from; i < len(transactions); i++ {
		transactions[i].More = true
	}
	return transactions
}
