package sqlgen

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A condition says what a device showed of a row: some values, and the pending writes beneath them. It passes if all those
// writes have been saved, and each cell either has its value or was led from there by those writes alone; see trail.go.
//
// It is tested before all of its write's operations, and its lock keeps the row as it was found. It compares only what the user
// may read, so its verdict says no more than a query would. lab/conditionmodel tries the rule on every short history.
type condition struct {
	trace
	confirmed *operation // has the values of protocol.Op.Confirmed, if there are any
	contents  string     // names its write in levada.unsaved, if that is nameless
	follows   []string   // likewise
}

// addConditions adds the tests of a write's operations that have protocol.Op.Expect.
func (t *transaction) addConditions(w Write, size *expansion) *protocol.Error {
	if !slices.ContainsFunc(w.Ops, func(op protocol.Op) bool { return op.Expect != "" }) {
		return nil
	}
	types, changed, guarded := protocol.ValueTypes{}, map[string]bool{}, false
	for _, op := range w.Ops {
		changed[op.Update], changed[op.Delete], guarded = true, true, guarded || len(op.After) > 0
	}
	given := columnsGiven(w.Ops)
	m, named := makerOf(w)
	var contents string
	if isNameless(w) {
		contents = noteOf(w.Owner, w.Ops)
	}
	if slices.ContainsFunc(w.Follows, func(run string) bool { return !protocol.IsName(run + ".1") }) {
		return protocol.Errorf(protocol.BadWrite, `a write's "follows" must have the names of runs`)
	}
	for _, op := range w.Ops {
		if op = types.Next(op); op.Expect == "" || guarded && op.IsGuard() {
			continue
		} else if !changed[op.Expect] { // or a mere reader could lock rows
			return protocol.Errorf(protocol.BadWrite, "a write can expect only rows of a table that it updates or deletes from")
		}
		o, rejection := t.parseCondition(op, w.Claims, size)
		if rejection != nil {
			return rejection
		}
		t.enter(o)
		c := &condition{trace{operation: o, maker: m, after: op.After}, t.policy.confirmedIn(op, o, size), contents, w.Follows}
		if c.watched = slices.DeleteFunc(slices.Clone(o.columns), o.isKey); named && !o.inert {
			t.traces = append(t.traces, c.traces(given[op.Expect])...)
		}
		if hasSubquery(o.readFixed) || c.mayBeLed() {
			t.statements = append(t.statements, o.statement(c.lock))
		}
		t.statements, t.last = append(t.statements, o.statement(c.check)), o
	}
	return nil
}

// columnsGiven returns the names of the columns that some updates set, by table.
func columnsGiven(ops []protocol.Op) map[string]map[string]bool {
	given := map[string]map[string]bool{}
	for _, op := range ops {
		if given[op.Update] == nil {
			given[op.Update] = map[string]bool{}
		}
		for name := range op.Row {
			given[op.Update][name] = given[op.Update][name] || !slices.Contains(op.Same, name)
		}
	}
	return given
}

func (t *transaction) parseCondition(op protocol.Op, claims query.Values, size *expansion) (*operation, *protocol.Error) {
	if slices.ContainsFunc(op.After, func(name string) bool { return !protocol.IsName(name) }) {
		return nil, protocol.Errorf(protocol.BadWrite, `a condition's "after" must have the names of writes`)
	}
	o, rejection := t.policy.parse(0, op, size)
	if rejection != nil {
		return nil, rejection
	}
	if t.last != nil {
		o.number = t.last.number // it has none of its own
	}
	o.stored, o.fresh, o.relies, o.inert = permit.Permission{Before: nobody, After: nobody}, nobody, &t.grants, t.grants.Hopeful
	o.read, o.readFixed = t.policy.rules.Read(o.table, claims), t.policy.rules.ReadColumns(o.table, o.columns, claims)
	return o, o.checkKey()
}

// confirmedIn returns nil also for values that no longer fit their columns, since they can only let a condition pass.
func (p *Policy) confirmedIn(op protocol.Op, of *operation, size *expansion) *operation {
	if len(op.Confirmed) == 0 || of.inert {
		return nil
	}
	op.Row = op.Confirmed
	if o, rejection := p.parse(of.number, op, size); rejection == nil {
		return o
	}
	return nil
}

// hashOfConfirmed returns SQL.
func (c *condition) hashOfConfirmed(b *changeBuilder, column int) string {
	if c.confirmed == nil || c.confirmed.lacks(column) {
		return "NULL"
	}
	value := c.confirmed.values[slices.Index(c.confirmed.columns, column)]
	if value == nil {
		return hashOfNull
	}
	return b.hash(column, b.typed(column, b.arg(value)))
}

// traces returns what the condition adds to its row's trail. One that names no write may have been made on a later row than the
// device shows, as on a server's snapshot. So it vouches only for the columns that its write sets, and has found the others.
func (c *condition) traces(given map[string]bool) []*trace {
	if c.mayBeLed() {
		return []*trace{&c.trace}
	}
	isSet := func(column int) bool {
		names := c.table.Columns[column]
		return given[names.Name] || slices.ContainsFunc(names.Formerly, func(name string) bool { return given[name] })
	}
	set, found := c.trace, c.trace
	found.watched, found.asFound = slices.DeleteFunc(slices.Clone(c.watched), isSet), true
	set.watched = slices.DeleteFunc(slices.Clone(c.watched), func(column int) bool { return slices.Contains(found.watched, column) })
	return slices.DeleteFunc([]*trace{&set, &found}, func(tr *trace) bool { return len(tr.watched) == 0 })
}

// mayBeLed reports whether a trail could explain a value that differs.
func (c *condition) mayBeLed() bool { return !c.inert && (len(c.after) > 0 || c.contents != "") }

// lock waits for the row, so that the check then has a snapshot with the commit that it waited for.
func (c *condition) lock(b *changeBuilder) {
	b.add("SELECT NULL")
	b.fromRow()
	b.add(" FOR NO KEY UPDATE")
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
	var owner, names string
	if len(c.after) > 0 {
		owner, names = b.arg([]byte(c.owner)), b.texts(c.after)
	}
	for _, column := range c.watched {
		if b.add(" WHEN ", b.isOtherThanSeen(column)); c.mayBeLed() {
			if names == "" {
				owner, names = b.arg([]byte(c.owner)), c.presumed(b)
			}
			b.add(" AND NOT levada.leads_to(", b.rowName(), ", ", owner, ", ", names, ", ", b.arg([]byte(b.table.Columns[column].Name)),
				", ", b.hash(column, b.value(column)), ", ", b.hash(column, b.row.column(column)), ", ", c.hashOfConfirmed(b, column), ")")
		}
		b.add(" THEN ", b.refusal(protocol.Errorf(protocol.Changed,
			"column %q of %s has changed since the device saw it", b.table.Columns[column].Name, b.table.Name)))
	}
	onUnsaved := protocol.Errorf(protocol.Changed, "it was made on an earlier write to its row of %s, which is not saved", b.table.Name)
	if len(c.after) > 0 {
		b.add(" WHEN NOT levada.were_saved(", owner, ", ", names, ") THEN ", b.refusal(onUnsaved))
	} else if c.contents != "" {
		b.add(" WHEN ", c.mayBeOnUnsaved(b), " THEN ", b.refusal(onUnsaved))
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
