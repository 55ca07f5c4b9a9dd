package sqlgen

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// A trigger cannot truncate or alter a table that the rule in its statement's RETURNING reads. The write then runs again, with
// the rule apart from the change: a statement before it judges the proposed row, and notes the values that the rule read.
// The RETURNING only makes sure that the written row has those. Its subqueries would not have seen the triggers' work either.
const (
	judgedSetting = "'levada.judged'"
	judged        = "pg_catalog.current_setting(" + judgedSetting + ", true)"
)

func (o *operation) apart() bool { return slices.Contains(o.relies.Apart, o.table) }

// judgeAhead adds that statement for an INSERT or an UPDATE, if the operation needs one.
func (o *operation) judgeAhead(steps []func(*changeBuilder), change verb) []func(*changeBuilder) {
	if o.foresees() {
		steps = append(steps, func(b *changeBuilder) { b.foresee(change) })
	} else if !o.apart() {
		return steps
	}
	return append(steps, func(b *changeBuilder) {
		rule, given := b.ruleOf(change)
		unknown := b.lacks
		if change == update {
			unknown = b.regenerates
		}
		b.add("SELECT NULL, pg_catalog.set_config(", judgedSetting, ", coalesce(")
		if b.foresees() {
			b.judgeForeseen(rule)
			b.add(", ")
		}
		if !needs(rule, unknown) {
			b.add("(")
			b.selectValuesIfGranted(rule, b.proposed(rule, given))
			if change == update {
				b.fromRow()
			}
			b.add("), ")
		}
		b.add("''), true)")
		b.whereBranch(change)
	})
}

// ruleOf returns the rule for the row that an INSERT or an UPDATE writes, and the columns that it gives.
func (o *operation) ruleOf(change verb) (*query.Cond, []int) {
	if change == update {
		return o.stored.After, o.changed
	}
	return o.fresh, o.columns
}

// whereBranch ends a statement that prepares a change, which an upsert may not make.
func (b *changeBuilder) whereBranch(change verb) {
	b.partial = true
	if b.verb == upsert {
		b.add(" WHERE (", notedUpdate, eq, "'')", eq, strconv.FormatBool(change == insert))
	}
}

func (b *changeBuilder) selectValuesIfGranted(rule *query.Cond, s subject) {
	b.add("SELECT CASE")
	b.whenGranted(rule, s, func() { b.add(b.valuesRead(rule, s)) })
	b.add(" END")
}

func (b *checkBuilder) valuesRead(rule *query.Cond, s subject) string {
	return b.packed(s, columnsRead(rule, b.table)) + "::text"
}

// sameAsJudged adds the verdict on the written row r.
func (b *changeBuilder) sameAsJudged(rule *query.Cond) {
	b.add("CASE WHEN ", judged, eq, b.valuesRead(rule, b.row), " THEN ", sqlOK,
		" WHEN ", judged, eq, "'", VerdictRaced, "' THEN ", judged)
	if !b.foresees() {
		b.add(" ELSE ", sqlBlind, " END")
		return
	}
	b.add(" ELSE ", b.refusal(RejectOp(b.number, protocol.Constraint,
		"a trigger truncates or alters a table that the write rule reads, so the rule cannot judge a value that Postgres makes")), " END")
}
