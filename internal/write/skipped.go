package write

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// A BEFORE trigger that returns NULL makes Postgres skip a row without an error, and no RETURNING is run for it. Such a
// trigger may have refused the change, found it redundant, or done something in its place, as a soft delete does.
// An operation's statements tell these apart by a setting, which says how far the operation has come: it is empty while
// no row has been found, then has the place of the stored row, and at last is rowWritten.
const (
	rowSetting = "'levada.row'"
	rowWritten = "'written'"
	notedRow   = "pg_catalog.current_setting(" + rowSetting + ")"
	rowPlace   = "r.ctid::text"
)

func noteRow(value string) string {
	return "pg_catalog.set_config(" + rowSetting + ", " + value + ", true)"
}

// onceNoted adds a verdict on the stored row r, and notes that row's place first.
func (b *opBuilder) onceNoted(verdict func()) {
	b.add("CASE WHEN ", noteRow(rowPlace), " <> '' THEN ")
	verdict()
	b.add(" END")
}

// checkSkipped lets an operation that wrote no row pass only if its row is as it asks, or a trigger has changed that
// row in its place. The row must then pass the rule.
func (b *opBuilder) checkSkipped() {
	b.add("SELECT levada.expect(CASE ", notedRow, " WHEN ", rowWritten, " THEN ", sqlOK, " WHEN '' THEN ")
	switch {
	case b.verb == remove || b.verb == update:
		b.add(sqlOK) // there was no row to delete
	case needs(b.fresh, b.lacks):
		b.add("'forbidden'") // the rule was never tested, so the trigger has worked for anybody
	case slices.ContainsFunc(b.table.Key, b.lacks):
		b.add("'", verdictSkipped, "'")
	default:
		b.judgeSkipped(b.fresh, b.columns, "pg_catalog.age(r.xmin) <= 0")
	}
	switch b.verb {
	case remove:
		b.add(" ELSE coalesce((SELECT '", verdictSkipped, "'")
		b.fromRow()
		b.add(" AND ", rowPlace, " = ", notedRow, "), ", sqlOK, ")")
	case update, upsert:
		b.add(" ELSE ")
		b.judgeSkipped(b.stored.After, b.changed, rowPlace+" <> "+notedRow)
	}
	b.add(" END)")
}

// judgeSkipped adds the verdict on the row that has the operation's key. touched tests whether a trigger has written it.
func (b *opBuilder) judgeSkipped(rule *query.Cond, columns []int, touched string) {
	lacksChange := "false"
	for _, column := range columns {
		lacksChange += " OR " + b.differs(column)
	}
	b.add("coalesce((SELECT ")
	b.verdict(rule, b.row, "CASE WHEN "+touched+" OR NOT ("+lacksChange+") THEN "+sqlOK+" END")
	b.fromRow()
	b.add("), '", verdictSkipped, "')")
}
