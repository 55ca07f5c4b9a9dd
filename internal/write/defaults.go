package write

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// checkOnceMade adds the verdict on a new row of which only some columns are known, since Postgres makes the others from
// their defaults or generates them. If the rule holds with those, the user may be told why Postgres refuses the row.
// This never refuses a row itself, since a trigger may change it.
//
// Defaults may have effects, so they are computed only for an operation that has already failed.
func (b *opBuilder) checkOnceMade(rule *query.Cond, given []int, stored func(column int) bool, despiteTriggers bool) {
	var names []string
	for _, column := range columnsRead(rule, b.table) {
		names = append(append(names, b.table.Columns[column].Name), b.table.Columns[column].Sources...)
	}
	unsynced := func(name string) bool { return b.table.Column(name) < 0 } // in a stored row, it need not have its default
	if !b.grants.defaults || b.verb != insert && slices.ContainsFunc(names, unsynced) {
		b.add("'", verdictUnchecked, "'")
		return
	}
	var wanted []row.Cell
	var columns []int
	s := subject{table: b.table, alias: b.row.alias, values: make([]string, len(b.given))}
	for _, name := range names {
		wanted = append(wanted, row.Cell(name))
		if column := b.table.Column(name); slices.Contains(given, column) {
			columns, s.values[column] = append(columns, column), b.value(column)
		} else if column >= 0 && stored(column) {
			columns = append(columns, column)
		}
	}
	b.add("CASE WHEN EXISTS (SELECT")
	made := b.fromPacked(b.table, "levada.with_defaults("+b.arg([]byte(b.name))+"::text::regclass, "+b.packed(s, columns)+", "+
		b.arg(arrayText(&row.Type{Kind: row.Text}, wanted))+", "+strconv.FormatBool(despiteTriggers)+
		", pg_catalog.current_setting('search_path'))")
	b.add(" WHERE ")
	b.cond(rule, made)
	b.add(") THEN ", sqlOK, " ELSE '", verdictUnchecked, "' END")
}

// givable reports whether a client could give each column that an insert leaves out and its rule reads. It then learns
// nothing from the defaults that it could not learn by giving them, whatever a trigger makes of the row.
func (p *policy) givable(o *operation) bool {
	return !slices.ContainsFunc(columnsRead(o.fresh, o.table), func(column int) bool {
		return o.lacks(column) && (o.table.Columns[column].Serial || !p.rules.Writes.Writable(o.table, query.Insert, column))
	})
}
