package sqlgen

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// A trigger cannot truncate or alter a table that the rule in its statement's RETURNING reads. The write then runs again, with
// the rule apart from the change: a statement before it judges the proposed row, and notes the values that the rule read.
// The RETURNING only makes sure that the written row has those. Its subqueries would not have seen the triggers' work either.
const judgedSetting = "'levada.judged'"

func (o *operation) apart() bool { return slices.Contains(o.relies.Apart, o.table) }

// judgeAhead adds that statement for an INSERT or an UPDATE, if the operation needs one.
func (o *operation) judgeAhead(steps []func(*changeBuilder), change verb) []func(*changeBuilder) {
	if !o.apart() {
		return steps
	}
	return append(steps, func(b *changeBuilder) {
		rule, given, unknown := b.fresh, b.columns, b.lacks
		if change == update {
			rule, given, unknown = b.stored.After, b.changed, b.regenerates
		}
		b.partial = true
		b.add("SELECT NULL, pg_catalog.set_config(", judgedSetting, ", coalesce(")
		if !needs(rule, unknown) {
			proposed := b.proposed(rule, given)
			b.add("(SELECT CASE")
			b.whenGranted(rule, proposed, func() { b.add(b.valuesRead(rule, proposed)) })
			b.add(" END")
			if change == update {
				b.fromRow()
			}
			b.add("), ")
		}
		b.add("''), true)")
	})
}

func (b *changeBuilder) valuesRead(rule *query.Cond, s subject) string {
	return b.packed(s, columnsRead(rule, b.table)) + "::text"
}

// sameAsJudged adds the verdict on the written row r.
func (b *changeBuilder) sameAsJudged(rule *query.Cond) {
	const judged = "pg_catalog.current_setting(" + judgedSetting + ")"
	b.add("CASE WHEN ", judged, eq, b.valuesRead(rule, b.row), " THEN ", sqlOK,
		" WHEN ", judged, eq, "'", VerdictRaced, "' THEN ", judged,
		" ELSE ", b.refusal(RejectOp(b.number, protocol.Constraint,
			"a trigger truncates or alters a table that the write rule reads, so the rule cannot judge a value that Postgres makes")), " END")
}
