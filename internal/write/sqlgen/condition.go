package sqlgen

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A condition says what a device saw of a row. It is tested before all of its write's operations, and its lock keeps the row
// as it was found. It compares only what the user may read, so its verdict says no more than a query would.
//
// A device shows its pending writes, but not what triggers will make of them. So Postgres remembers which values a client may
// still show for the columns of a condition, for as long as nobody else writes the row. An inert table has no such triggers.
// See journal/2990.

// conditions are those of one write whose cells are remembered, by rowName.
type conditions map[string][]*condition

type condition struct {
	*operation
	client string
	shown  *operation // has the values that the device shows after the write
}

func (o *operation) rowName() string {
	name := o.table.Name
	for i, column := range o.columns {
		if o.isKey(column) {
			name += "\x00" + string(o.values[i])
		}
	}
	return name
}

// addConditions adds the tests of a write's operations that have protocol.Op.Expect.
func (t *transaction) addConditions(w Write, size *expansion) (remembered conditions, _ *protocol.Error) {
	if !slices.ContainsFunc(w.Ops, func(op protocol.Op) bool { return op.Expect != "" }) {
		return nil, nil
	}
	remembered = conditions{}
	types, changed := protocol.ValueTypes{}, map[string]bool{}
	for _, op := range w.Ops {
		changed[op.Update], changed[op.Delete] = true, true
	}
	for _, op := range w.Ops {
		if op = types.Next(op); op.Expect == "" {
			continue
		} else if !changed[op.Expect] { // or a mere reader could lock rows
			return nil, protocol.Errorf(protocol.BadWrite, "a write can expect only rows of a table that it updates or deletes from")
		}
		o, rejection := t.policy.parse(0, op, size)
		if rejection != nil {
			return nil, rejection
		}
		if t.last != nil {
			o.number = t.last.number // it has none of its own
		}
		o.stored, o.fresh, o.relies, o.inert = permit.Permission{Before: nobody, After: nobody}, nobody, &t.grants, t.grants.Hopeful
		if rejection := o.checkKey(); rejection != nil {
			return nil, rejection
		}
		o.read, o.readFixed = t.policy.rules.Read(o.table, w.Claims), t.policy.rules.ReadColumns(o.table, o.columns, w.Claims)
		t.enter(o)
		c := &condition{operation: o}
		if !o.inert && w.Key == "" { // a write with a key is no device's, and shares its client with other callers
			shown := *o
			shown.values = slices.Clone(o.values)
			c.client, c.shown, remembered[o.rowName()] = w.Client, &shown, append(remembered[o.rowName()], c)
		}
		if hasSubquery(o.readFixed) || c.shown != nil {
			t.statements = append(t.statements, o.statement(c.lock))
		}
		t.statements, t.last = append(t.statements, o.statement(c.check)), o
	}
	return remembered, nil
}

// follow is told of each operation of the write.
func (cs conditions) follow(o *operation) {
	if len(cs) == 0 {
		return
	}
	for _, c := range cs[o.rowName()] {
		for i, column := range c.columns {
			if slices.Contains(o.changed, column) && !slices.Contains(o.references, column) {
				c.shown.values[i], c.shown.changed = o.values[slices.Index(o.columns, column)], append(c.shown.changed, column)
			}
		}
	}
}

// appendNotes follows the last of those.
func (cs conditions) appendNotes(statements []Statement) []Statement {
	for _, name := range slices.Sorted(maps.Keys(cs)) {
		for _, c := range cs[name] {
			statements = append(statements, c.shown.statement(c.note))
		}
	}
	return statements
}

// compared returns its columns outside the key.
func (c *condition) compared() []int { return slices.DeleteFunc(slices.Clone(c.columns), c.isKey) }

// cell returns the SQL of a name for one column of the row r, as this client has it.
func (c *condition) cell(b *changeBuilder, column int) string {
	parts := []string{b.arg([]byte(c.client+" "+b.name+"."+b.columnName(column))) + "::text"}
	for _, key := range c.table.Key {
		parts = append(parts, textOf(b.row.column(key)))
	}
	return "ARRAY[" + strings.Join(parts, ", ") + "]::text"
}

// lock waits for the row, so that the check then has a snapshot with the commit that it waited for.
func (c *condition) lock(b *changeBuilder) {
	b.add("SELECT NULL")
	for _, column := range c.compared() {
		if c.shown != nil {
			b.add(", levada.review_cell(", c.cell(b, column), ", r.xmin)")
		}
	}
	b.fromRow()
	b.add(" FOR NO KEY UPDATE")
}

func (c *condition) note(b *changeBuilder) {
	b.add("SELECT NULL")
	for _, column := range c.compared() {
		b.add(", levada.note_cell(", c.cell(b, column), ", r.xmin, ", textOf(b.rounded(column)), ", ", textOf(b.row.column(column)), ", ",
			strconv.FormatBool(slices.Contains(b.changed, column)), ")")
	}
	b.fromRow()
}

func (c *condition) check(b *changeBuilder) {
	unless := func(readable *query.Cond, verdict string) {
		b.add(" WHEN ")
		b.cond(readable, b.row)
		b.add(" IS NOT TRUE THEN ", verdict)
	}
	b.add("SELECT levada.expect(coalesce((SELECT CASE")
	unless(b.read, sqlNotFound)
	unless(b.readFixed, b.refusal(protocol.Errorf(protocol.Forbidden,
		"its condition has a column of %s that the user may not read", b.table.Name)))
	for _, column := range c.compared() {
		if b.add(" WHEN ", b.isOtherThanSeen(column)); c.shown != nil {
			b.add(" AND NOT levada.may_show(", c.cell(b, column), ", ", textOf(b.value(column)), ")")
		}
		b.add(" THEN ", b.refusal(protocol.Errorf(protocol.Changed,
			"column %q of %s has changed since the device saw it", b.table.Columns[column].Name, b.table.Name)))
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
	case t.Kind == row.Other && t.Name == "xml": // its cast to text keeps a declaration that clients are not sent
		return distinct("pg_catalog.textin(pg_catalog.xml_out("+stored+"))", "pg_catalog.textin(pg_catalog.xml_out("+b.value(column)+"))")
	case t.Kind == row.Other:
		return distinct(textOf(stored), textOf(b.value(column)))
	case t.Kind == row.Array && t.Elem.Kind == row.JSON: // differs would take SQL's NULL in it for JSON's
		seen := b.assigned(column)
		return "CASE WHEN " + stored + "::text" + eq + seen + "::text THEN false ELSE " + distinct(stored+"::jsonb[]", seen+"::jsonb[]") + " END"
	}
	return b.differs(column)
}
