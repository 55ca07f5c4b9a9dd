package sqlgen

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A condition says what a device saw of a row. It is tested before all of its write's operations, and its lock keeps the row
// as it was found. It compares only what the user may read, so its verdict says no more than a query would.

// addConditions adds the tests of a write's operations that have protocol.Op.Expect.
func (t *transaction) addConditions(w Write, size *expansion) *protocol.Error {
	if !slices.ContainsFunc(w.Ops, func(op protocol.Op) bool { return op.Expect != "" }) {
		return nil
	}
	types, changed := protocol.ValueTypes{}, map[string]bool{}
	for _, op := range w.Ops {
		changed[op.Update], changed[op.Delete] = true, true
	}
	for _, op := range w.Ops {
		if op = types.Next(op); op.Expect == "" {
			continue
		} else if !changed[op.Expect] { // or a mere reader could lock rows
			return protocol.Errorf(protocol.BadWrite, "a write can expect only rows of a table that it updates or deletes from")
		}
		o, rejection := t.policy.parse(0, op, size)
		if rejection != nil {
			return rejection
		}
		if t.last != nil {
			o.number = t.last.number // it has none of its own
		}
		o.stored, o.fresh, o.relies, o.inert = permit.Permission{Before: nobody, After: nobody}, nobody, &t.grants, t.grants.Hopeful
		if rejection := o.checkKey(); rejection != nil {
			return rejection
		}
		o.read, o.readFixed = t.policy.rules.Read(o.table, w.Claims), t.policy.rules.ReadColumns(o.table, o.columns, w.Claims)
		t.enter(o)
		if hasSubquery(o.readFixed) {
			t.statements = append(t.statements, o.statement((*changeBuilder).lockExpected))
		}
		t.statements, t.last = append(t.statements, o.statement((*changeBuilder).checkExpected)), o
	}
	return nil
}

// lockExpected waits for the row, so that the read rule is then judged in a snapshot which has the commit that it waited for.
func (b *changeBuilder) lockExpected() {
	b.add("SELECT NULL")
	b.fromRow()
	b.add(" FOR NO KEY UPDATE")
}

func (b *changeBuilder) checkExpected() {
	unless := func(readable *query.Cond, verdict string) {
		b.add(" WHEN ")
		b.cond(readable, b.row)
		b.add(" IS NOT TRUE THEN ", verdict)
	}
	b.add("SELECT levada.expect(coalesce((SELECT CASE")
	unless(b.read, sqlNotFound)
	unless(b.readFixed, b.refusal(protocol.Errorf(protocol.Forbidden,
		"its condition has a column of %s that the user may not read", b.table.Name)))
	for _, column := range b.columns {
		if !b.isKey(column) {
			b.add(" WHEN ", b.isOtherThanSeen(column), " THEN ", b.refusal(protocol.Errorf(protocol.Changed,
				"column %q of %s has changed since the device saw it", b.table.Columns[column].Name, b.table.Name)))
		}
	}
	b.add(" ELSE ", sqlOK, " END")
	b.fromRow()
	b.add(" FOR NO KEY UPDATE), (SELECT '", VerdictRaced, "'")
	b.fromRow()
	b.add("), ", sqlNotFound, "))")
}

// isOtherThanSeen rounds the given value as the column would, since the device may have seen it in a pending write of its own.
func (b *rowBuilder) isOtherThanSeen(column int) string {
	b.given[column] = b.rounded(column)
	switch stored, t := b.row.column(column), b.table.Type(column); {
	case t.Kind == row.Other:
		return distinct(textOf(stored), textOf(b.value(column)))
	case t.Kind == row.Array && t.Elem.Kind == row.JSON: // differs would take SQL's NULL in it for JSON's
		seen := b.assigned(column)
		return "CASE WHEN " + stored + "::text" + eq + seen + "::text THEN false ELSE " + distinct(stored+"::jsonb[]", seen+"::jsonb[]") + " END"
	}
	return b.differs(column)
}
