package sqlgen

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A BEFORE trigger that returns NULL makes Postgres skip a row without an error, and no RETURNING is run for it. Such a
// trigger may have refused the change, found it redundant, or done something in its place, as a soft delete does.
// An operation's statements tell these apart by a setting, which says how far the operation has come: it is empty while
// no row has been found, then has the place of the stored row, and at last is rowWritten. It is rowUnchecked instead of
// the place if only a trigger can make the row meet the rule, or freshUnchecked for a new row. A trigger that skips such a
// row has not done so. It ends as rowLeftAlone if an insert was skipped beside a hidden row that no trigger has changed.
const (
	rowSetting     = "'levada.row'"
	rowWritten     = "'written'"
	rowUnchecked   = "'unchecked'"
	rowLeftAlone   = "'left alone'"
	freshUnchecked = "'fresh'"
	notedRow       = "pg_catalog.current_setting(" + rowSetting + ")"
	rowPlace       = "r.ctid::text"
	sqlSkipped     = "'" + VerdictSkipped + "'"

	// noRowFound tests whether the operation has met no stored row, or only one that its check took for missing.
	noRowFound = notedRow + eq + "ANY(ARRAY['', " + freshUnchecked + "])"

	// rowTouched tests whether this transaction has written the row r since its place was noted.
	rowTouched = rowPlace + ne + notedRow + " AND levada.own(r.xmin)"
)

// An upsert whose check has found a hidden row goes on as if that were missing, only so as to do the same work. It must
// never be saved, even if a trigger takes that row out of its way. So the row's place is kept in a setting of its own.
const (
	hiddenSetting = "'levada.hidden'"
	noteHidden    = "pg_catalog.set_config(" + hiddenSetting + ", " + notedRow + ", true)"
	rowHidden     = "coalesce(pg_catalog.current_setting(" + hiddenSetting + ", true)" + ne + "'', false)"
)

func noteRow(value string) string {
	return "pg_catalog.set_config(" + rowSetting + ", " + value + ", true)"
}

// onceNoted adds a verdict on the stored row r, and notes that row's place first.
func (b *rowBuilder) onceNoted(verdict func()) {
	b.add("CASE WHEN ", noteRow(rowPlace), ne, "'' THEN ")
	verdict()
	b.add(" END")
}

// noteStart adds a test that always holds. It clears the setting, or for an insert notes the row that already has its key.
func (b *rowBuilder) noteStart() {
	if b.verb != insert || slices.ContainsFunc(b.table.Key, b.lacks) {
		b.add(noteRow("''"), eq, "''")
		return
	}
	b.add("coalesce((SELECT ", noteRow(rowPlace))
	b.fromRow()
	b.add("), ", noteRow("''"), ") IS NOT NULL")
}

// checkSkipped lets an operation that wrote no row pass only if its row is as it asks, or a trigger has changed that
// row in its place. The row must then pass the rule.
func (b *checkBuilder) checkSkipped() {
	b.add("SELECT levada.expect(")
	b.skippedVerdict()
	b.add(")")
}

func (b *checkBuilder) skippedVerdict() {
	b.add("CASE")
	if b.verb == upsert {
		b.add(" WHEN ", rowHidden, " THEN ", sqlBlind)
	}
	b.add(" WHEN ", notedRow, eq, rowWritten, " THEN ", sqlOK)
	b.whenStoredAsJudged()
	b.add(" WHEN ", notedRow, eq, "ANY(ARRAY[", rowUnchecked, ", ", freshUnchecked, "]) THEN ", sqlBlind)
	if b.verb == upsert {
		b.add(" WHEN ", notedRow, eq, "'' THEN ")
		b.judgeSkippedFresh()
	}
	b.add(" ELSE ")
	switch b.verb {
	case insert:
		b.judgeSkippedFresh()
	case remove:
		b.add("coalesce((SELECT ", sqlSkipped)
		b.fromRow()
		b.add(" AND ", rowPlace, eq, notedRow, "), ", sqlOK, ")")
	default: // the row was locked, so if it is gone, a trigger has deleted it; or a mute change has given it another key
		gone := sqlOK
		if b.mute() {
			gone = sqlSkipped
		}
		b.judgeSkipped(b.stored.After, b.changed, gone)
	}
	b.add(" END")
}

func (b *checkBuilder) judgeSkippedFresh() {
	switch {
	case needs(b.fresh, b.lacks):
		b.add(sqlBlind) // the rule was never tested, so the trigger has worked for anybody
	case !b.knowsKey():
		b.add(sqlSkipped)
	case b.verb == insert && !b.grants.Compares: // a row that was there may be hidden, whatever has become of it
		b.add("CASE WHEN ", noRowFound, " THEN ")
		b.judgeSkipped(b.fresh, b.columns, sqlSkipped)
		b.add(" ELSE '", VerdictUncompared, "' END")
	default:
		b.judgeSkipped(b.fresh, b.columns, sqlSkipped)
	}
}

// judgeSkipped adds the verdict on the row that has the operation's key, or else the verdict missing.
func (b *checkBuilder) judgeSkipped(rule *query.Cond, columns []int, missing string) {
	lacksChange := "false"
	for _, column := range columns {
		lacksChange += " OR " + b.differsOnceRounded(column)
	}
	judge := func() {
		b.verdict(rule, b.row, "CASE WHEN NOT ("+lacksChange+") OR "+rowTouched+" THEN "+sqlOK+" ELSE "+sqlSkipped+" END")
	}
	b.add("coalesce((SELECT ")
	if b.verb == insert {
		b.unlessHidden(judge)
	} else {
		judge()
	}
	b.fromRow()
	b.add("), ", missing, ")")
}

// unlessHidden adds a verdict on the row r that a skipped insert has met, if a trigger has made or changed that for the user,
// or the user may read it. A verdict on any other row would test a guess at its values, so the insert passes, as in Postgres.
// The result tells of a hidden row that was there before. It is the same whether or not that changed, which would test a guess too.
func (b *checkBuilder) unlessHidden(verdict func()) {
	b.add("CASE")
	if b.mute() { // the row may have been stored under another key, unjudged
		b.add(" WHEN (", rowTouched, ") IS NOT TRUE THEN ", sqlSkipped)
	}
	b.add(" WHEN CASE WHEN ", rowTouched, " AND ", noRowFound, " THEN true")
	otherwise := "'" + VerdictUncompared + "'"
	if b.grants.Compares {
		otherwise = "CASE WHEN " + noteRow(rowLeftAlone) + ne + "'' THEN " + sqlOK + " END"
		b.add(" WHEN ")
		b.cond(b.read, b.row)
		b.add(" THEN true WHEN ", turnOn(skippedSetting), " THEN ", rowTouched)
		b.add(" OR ", isOn(trespassedSetting), " AND levada.own(r.xmin)") // an insert that will be omitted may have done its work
	}
	b.add(" END THEN ")
	verdict()
	b.add(" ELSE ", otherwise, " END")
}

// differsOnceRounded is differs for the value that the column's precision would make of the given one.
func (b *rowBuilder) differsOnceRounded(column int) string {
	if kind := b.table.Type(column).Kind; kind != row.Numeric && kind != row.Timestamp {
		return b.differs(column)
	}
	change := "pg_catalog.jsonb_build_object(" + b.arg([]byte(b.table.Columns[column].Name)) + "::text, " + b.value(column) + ")"
	return distinct(b.row.column(column), "(pg_catalog.jsonb_populate_record(r.*, "+change+"))."+b.columnName(column))
}
