package sqlgen

import "github.com/levada-sync/levada/internal/query"

// Where no RETURNING can judge a row, a value that is generated or set by a trigger fails the write's first attempt. The next makes
// the row beforehand, in a try that is undone, and judges that. The written row must then have the values that were judged.
// To judge it afterwards instead would let the row, or what its triggers insert, vouch for itself.
const (
	foreseenSetting = "'levada.foreseen'"
	formerSetting   = "'levada.former'" // the place of the row that had the key then
)

func (o *operation) foresees() bool { return o.relies.FailedOp > 0 && (o.mute() || o.apart()) }

// foresee is a statement of its own, since a trigger may truncate a table that the rule reads.
func (b *changeBuilder) foresee(change verb) {
	rule, given := b.ruleOf(change)
	s := subject{table: b.table, values: make([]string, len(b.given))}
	for _, column := range given {
		s.values[column] = b.value(column)
	}
	b.add("SELECT NULL, pg_catalog.set_config(", foreseenSetting, ", ARRAY(SELECT levada.with_triggers(",
		b.target(), ", ", b.packed(s, given), ", ", b.namesRead(rule), ", ", appsPath)
	if change == update {
		b.add(", ", textOf("r.*"), ", true)")
		b.fromRow()
	} else {
		b.add(", NULL, true)")
	}
	b.add(")::text, true)")
	if b.mute() && b.knowsKey() {
		b.add(", pg_catalog.set_config(", formerSetting, ", coalesce((SELECT ", rowPlace)
		b.fromRow()
		b.add("), ''), true)")
	}
	b.whereBranch(change)
}

func (b *changeBuilder) judgeForeseen(rule *query.Cond) {
	b.add("(SELECT verdict")
	rows := "pg_catalog.unnest((SELECT pg_catalog.current_setting(" + foreseenSetting + ", true))::jsonb[])"
	made := b.fromPacked(b.table, rows, columnsRead(rule, b.table)...)
	b.add(", LATERAL (")
	b.selectValuesIfGranted(rule, made)
	b.add(") judged (verdict))")
}

// whenStoredAsJudged adds the arm of a CASE that passes a mute change whose row was judged beforehand.
func (b *checkBuilder) whenStoredAsJudged() {
	if !b.mute() || !b.foresees() || !b.knowsKey() {
		return
	}
	const former = "pg_catalog.current_setting(" + formerSetting + ", true)"
	b.add(" WHEN (SELECT levada.own(r.xmin) AND CASE")
	if b.verb != update {
		b.add(" WHEN ", noRowFound, " THEN ", former, eq, "'' AND ", judged, eq, b.valuesRead(b.fresh, b.row))
	}
	if b.verb != insert && b.changes() {
		b.add(" WHEN ", former, ne, rowPlace, " THEN ", judged, eq, b.valuesRead(b.stored.After, b.row))
	}
	b.add(" END")
	b.fromRow()
	b.add(") THEN ", sqlOK, " WHEN ", judged, eq, "'", VerdictRaced, "' THEN ", judged)
}
