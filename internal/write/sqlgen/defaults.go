package sqlgen

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// appsPath is the SQL of the search path that levada.enter has set.
const appsPath = "pg_catalog.current_setting('search_path')"

// checkOnceMade adds the verdict on a new row of which only some columns are known, since Postgres makes the others from
// their defaults or generates them. If the rule holds with those, the user may be told why Postgres refuses the row.
// This never refuses a row itself, since a trigger may change it.
//
// Defaults may have effects, so they are computed only for a write that has already failed. Running the triggers as well
// takes a temporary table, so that is done only for the operation at which it failed.
func (b *checkBuilder) checkOnceMade(rule *query.Cond, given []int, stored func(column int) bool, inserts bool) {
	var names []string
	for _, column := range columnsRead(rule, b.table) {
		names = append(append(names, b.table.Columns[column].Name), b.table.Columns[column].Sources...)
	}
	unsynced := func(name string) bool { return b.table.Column(name) < 0 } // in a stored row, it need not have its default
	if b.grants.FailedOp == 0 || b.verb != insert && slices.ContainsFunc(names, unsynced) {
		b.add("'", VerdictUnchecked, "'")
		return
	}
	var wanted []row.Cell
	columns := slices.Clone(given)
	s := subject{table: b.table, alias: b.row.alias, values: make([]string, len(b.given))}
	for _, column := range given {
		s.values[column] = b.value(column)
	}
	for _, name := range names {
		wanted = append(wanted, row.Cell(name))
		if column := b.table.Column(name); column >= 0 && !slices.Contains(given, column) && stored(column) {
			columns = append(columns, column)
		}
	}
	target, wantedArg := b.target(), b.arg(arrayText(&row.Type{Kind: row.Text}, wanted))
	call := func(function string, known []int, more string) string {
		return function + "(" + target + ", " + b.packed(s, known) + ", " + wantedArg + ", " + more + ")"
	}
	whenHolds := func(rows string) {
		b.add(" WHEN EXISTS (SELECT")
		made := b.fromPacked(b.table, rows)
		b.add(" WHERE ")
		b.cond(rule, made)
		b.add(") THEN ")
	}
	b.add("CASE")
	whenHolds(call("levada.with_defaults", columns, strconv.FormatBool(!inserts || b.givable)+", "+appsPath))
	if inserts {
		b.okUnlessOverwritten()
	} else {
		b.add(sqlOK)
	}
	triggered := b.number == b.grants.FailedOp && b.checking
	if triggered && !inserts { // the user may write this row, and so may learn that a value is taken
		whenHolds(call("levada.with_triggers", given, appsPath+", "+textOf("r.*")))
		b.add(sqlOK)
	}
	if b.add(" ELSE "); triggered && inserts {
		b.judgeTriggered(rule, call("levada.with_triggers", given, appsPath))
	} else {
		b.add("'", VerdictUnchecked, "'")
	}
	b.add(" END")
}

// judgeTriggered adds the verdict on a new row, by a call of levada.with_triggers. Whether the real row can be seen may depend
// on hidden rows. So unless that row is seen to meet the rule, the stand-in's alone decides.
func (b *checkBuilder) judgeTriggered(rule *query.Cond, call string) {
	b.add("(SELECT CASE pg_catalog.bool_and(p.packed", builtin("?"), "'') WHEN false THEN ", sqlOK,
		" WHEN true THEN '", VerdictLikely, "' ELSE '", VerdictUnchecked, "' END")
	made := b.fromPacked(b.table, call)
	b.add(" WHERE ")
	b.cond(rule, made)
	b.add(")")
}

// okUnlessOverwritten adds the verdict on a new row that meets its rule before the triggers have run. Unless it is
// seen to meet the rule after them too, its user may be a stranger, who must not be told of a constraint.
// This never refuses a row itself, but the stand-in may repeat the operation's failure, which anybody may then be told.
func (b *checkBuilder) okUnlessOverwritten() {
	if b.number != b.grants.DoubtedOp {
		b.add(sqlOK)
		return
	}
	s := subject{table: b.table, values: make([]string, len(b.given))}
	for _, column := range b.columns {
		s.values[column] = b.value(column)
	}
	b.add("CASE WHEN pg_catalog.set_config('levada.failure', ", b.arg([]byte(b.grants.Failure)), ", true) IS NULL THEN NULL")
	b.add(" ELSE ")
	b.judgeTriggered(b.fresh, "levada.with_triggers("+b.target()+", "+b.packed(s, b.columns)+", "+b.namesRead(b.fresh)+", "+appsPath+")")
	b.add(" END")
}

// target returns the SQL of the operation's table, as a regclass.
func (b *rowBuilder) target() string { return b.arg([]byte(b.name)) + "::text::regclass" }

// hasBeforeRow returns the test of whether a trigger may change the row as it is inserted, or else as it is updated.
// Only running a trigger shows which columns it sets.
func (b *rowBuilder) hasBeforeRow(inserts bool) string {
	return "levada.has_before_row(" + b.target() + ", " + strconv.FormatBool(inserts) + ")"
}

// namesRead returns the SQL of an array with the names of the columns that a rule reads.
func (b *rowBuilder) namesRead(rule *query.Cond) string {
	var names []row.Cell
	for _, column := range columnsRead(rule, b.table) {
		names = append(names, row.Cell(b.table.Columns[column].Name))
	}
	return b.arg(arrayText(&row.Type{Kind: row.Text}, names))
}

// leaveToTriggers adds the arm of a CASE for a row that fails its rule as proposed, if a trigger may
// mend that. The note is for checkSkipped.
func (b *checkBuilder) leaveToTriggers(inserts bool, note string, verdict func()) {
	if b.inert {
		return
	}
	b.add(" WHEN ", b.hasBeforeRow(inserts), " THEN CASE WHEN ", noteRow(note), ne, "'' THEN ")
	verdict()
	b.add(" END")
}

// givable reports whether a client could give each column that an insert leaves out and its rule reads. It then learns
// nothing from the defaults that it could not learn by giving them, whatever a trigger makes of the row.
func (p *Policy) givable(o *operation) bool {
	return !slices.ContainsFunc(columnsRead(o.fresh, o.table), func(column int) bool {
		return o.lacks(column) && (o.table.Columns[column].Serial || !p.rules.Writes.Writable(o.table, permit.Insert, column))
	})
}

// OverwriteTest returns, for a statement that may make a row, the query of whether a trigger may set a column that the
// row's rule reads. It reports false if there is nothing to ask.
func (s Statement) OverwriteTest() (Statement, bool) {
	o := s.inserts
	if o == nil || len(columnsRead(o.fresh, o.table)) == 0 {
		return Statement{}, false
	}
	b := o.newRowBuilder()
	sql := "SELECT " + b.hasBeforeRow(true)
	return Statement{SQL: sql, Args: b.args}, true
}
