package write

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Verdicts of statements, besides the protocol's codes.
const (
	verdictOK     = "ok"
	verdictRepeat = "repeat"
	verdictStale  = "stale"
	// The rule needs a default, so the new row can be checked only after Postgres has accepted it. Until then the user
	// may be anybody, and no error may say more than a failed rule would.
	verdictUnchecked = "unchecked"
)

// mark tells our statements from the app's in pg_stat_statements, which drops a comment that comes first.
const mark = " /* " + applicationName + " */ "

type verb uint8

const (
	insert verb = iota
	update
	upsert
	remove
)

// operation is a row operation that names only what exists.
type operation struct {
	number  int
	verb    verb
	table   *row.Table
	columns []int    // those given, ascending
	values  [][]byte // for each of columns
	write   *query.Cond
	read    *query.Cond
}

// compile returns the statements of a write's transaction, or why it is rejected whatever the database holds.
func (p *policy) compile(t ticket, ops []protocol.Op, claims query.Values) ([]statement, *protocol.Error) {
	if len(ops) == 0 {
		return nil, protocol.Errorf(protocol.BadWrite, "a write needs ops or a mutator")
	}
	statements := append(make([]statement, 0, 1+2*len(ops)), t.claim())
	for i, op := range ops {
		o, rejection := p.parse(i+1, op, claims)
		if rejection != nil {
			return nil, rejection
		}
		statements = o.appendStatements(statements)
	}
	return statements, nil
}

func (p *policy) parse(number int, op protocol.Op, claims query.Values) (*operation, *protocol.Error) {
	bad := func(format string, args ...any) (*operation, *protocol.Error) {
		return nil, rejectOp(number, protocol.BadWrite, format, args...)
	}
	o, name, verbs := &operation{number: number}, "", 0
	for v, table := range [...]string{insert: op.Insert, update: op.Update, upsert: op.Upsert, remove: op.Delete} {
		if table != "" {
			o.verb, name, verbs = verb(v), table, verbs+1
		}
	}
	if verbs != 1 {
		return bad("give exactly one of insert, update, upsert and delete")
	}
	if o.table = p.schema.Table(name); o.table == nil {
		return bad("%v", p.schema.Lacks[name].Explain(fmt.Errorf("no table %q is synced", name)))
	}
	for column := range op.Row {
		if o.table.Column(column) < 0 {
			return bad("%v", o.table.Lacks[column].Explain(fmt.Errorf("table %q has no synced column %q", name, column)))
		}
	}
	for i := range o.table.Columns {
		column := &o.table.Columns[i]
		raw, given := op.Row[column.Name]
		if !given || o.verb == remove && !o.isKey(i) {
			continue
		}
		cell, err := column.Type.ParseJSON(raw)
		if err != nil {
			return bad("column %q: %v", column.Name, err)
		}
		o.columns, o.values = append(o.columns, i), append(o.values, cellText(&column.Type, cell))
	}

	if o.write = p.rules.Write(o.table, claims); o.write.Op == query.False {
		return nil, forbidden(number)
	}
	if o.verb != insert || reads(o.write, o.table) {
		if i := slices.IndexFunc(o.table.Key, o.lacks); i >= 0 {
			return bad("the row needs its key column %q", o.table.Columns[o.table.Key[i]].Name)
		}
	}
	if o.verb == update || o.verb == remove {
		o.read = p.rules.Read(o.table, claims)
	}
	return o, nil
}

func (o *operation) isKey(column int) bool { return slices.Contains(o.table.Key, column) }
func (o *operation) lacks(column int) bool { return !slices.Contains(o.columns, column) }
func (o *operation) changes() bool         { return len(o.columns) > len(o.table.Key) }

// appendStatements adds a check and then the change. The check comes first, and covers the new values, because a
// constraint that failed earlier would tell a stranger about other rows. The change checks once more what was stored.
func (o *operation) appendStatements(statements []statement) []statement {
	steps := append(make([]func(*opBuilder), 0, 3), (*opBuilder).check)
	switch {
	case o.verb == insert:
		steps = append(steps, (*opBuilder).insert)
	case o.verb == upsert:
		steps = append(steps, (*opBuilder).upsert)
	case o.verb == remove:
		steps = append(steps, (*opBuilder).remove)
	case o.changes():
		steps = append(steps, (*opBuilder).update)
	}
	if o.verb != remove && reads(o.write, o.table) {
		steps = append(steps, (*opBuilder).checkAfter)
	}
	for _, step := range steps {
		b := o.newBuilder()
		step(b)
		first, rest, _ := bytes.Cut(b.text, []byte(" "))
		sql := string(first) + mark + string(rest)
		statements = append(statements, statement{sql: sql, args: b.args, op: o.number})
	}
	return statements
}

// opBuilder builds one statement of an operation, in which the row is called r.
type opBuilder struct {
	sqlBuilder
	*operation
	name   string
	stored subject
	given  []string // by column, the expression for its value, once it has been used
}

func (o *operation) newBuilder() *opBuilder {
	return &opBuilder{
		sqlBuilder: sqlBuilder{text: make([]byte, 0, 1024), args: make([][]byte, 0, len(o.columns)+4)},
		operation:  o, name: tableName(o.table), stored: subject{table: o.table, alias: "r"},
		given: make([]string, len(o.table.Columns)),
	}
}

// value is a given column's value. It takes its type and collation from the table, so the catalog need not be read.
func (b *opBuilder) value(column int) string {
	if b.given[column] == "" {
		arg := b.arg(b.values[slices.Index(b.columns, column)])
		b.given[column] = "coalesce(" + arg + ", (NULL::" + b.name + ")." + b.columnName(column) + ")"
	}
	return b.given[column]
}

func (b *opBuilder) columnName(column int) string { return quote(b.table.Columns[column].Name) }

// proposed is the stored row with the given values in place. It makes arguments only of those that the rule reads,
// since Postgres refuses an argument that is never used.
func (b *opBuilder) proposed() subject {
	for _, column := range b.columns {
		if needs(b.write, func(read int) bool { return read == column }) {
			b.value(column)
		}
	}
	return subject{table: b.table, alias: b.stored.alias, values: b.given}
}

func (b *opBuilder) list(columns []int, separator string, item func(column int) string) {
	for i, column := range columns {
		if i > 0 {
			b.add(separator)
		}
		b.add(item(column))
	}
}

func (b *opBuilder) whereKey() {
	b.add(" WHERE ")
	b.list(b.table.Key, " AND ", func(column int) string {
		if b.table.Type(column).Kind == row.Enum {
			return b.stored.exact(column) + " = " + b.value(column)
		}
		return b.stored.column(column) + " = " + b.value(column)
	})
}

func (b *opBuilder) verdict(s subject) {
	b.add("CASE WHEN ")
	b.cond(b.write, s)
	b.add(" THEN 'ok' ELSE 'forbidden' END")
}

func (b *opBuilder) expectStored() {
	b.add("levada.expect(")
	b.verdict(b.stored)
	b.add(")")
}

// check gives a row that the user can neither write nor read the verdict of a missing row.
func (b *opBuilder) check() {
	b.add("SELECT levada.expect(")
	decidable := !needs(b.write, b.lacks)
	switch {
	case b.verb == insert && !decidable:
		b.add("'unchecked'")
	case b.verb == insert, b.verb == remove && decidable:
		b.verdict(b.proposed())
	default:
		b.add("coalesce(")
		b.checkStored()
		b.add(", ")
		switch {
		case b.verb != upsert:
			b.add("'not_found'")
		case decidable:
			b.verdict(b.proposed())
		default:
			b.add("'unchecked'")
		}
		b.add(")")
	}
	b.add(")")
}

func (b *opBuilder) checkStored() {
	b.add("(SELECT CASE WHEN ")
	b.cond(b.write, b.stored)
	b.add(" THEN ")
	if needs(b.write, func(column int) bool { return !b.lacks(column) && !b.isKey(column) }) {
		b.verdict(b.proposed())
	} else {
		b.add("'ok'")
	}
	if b.verb == upsert {
		b.add(" ELSE 'forbidden'")
	} else {
		b.add(" WHEN ")
		b.cond(b.read, b.stored)
		b.add(" THEN 'forbidden' ELSE 'not_found'")
	}
	b.add(" END FROM ", b.name, " r")
	b.whereKey()
	if b.verb != remove { // a delete returns the row as it was, and is checked on that
		b.add(" FOR NO KEY UPDATE")
	}
	b.add(")")
}

// checkAfter sees the table with the change, which the subqueries of a RETURNING do not.
func (b *opBuilder) checkAfter() {
	b.add("SELECT levada.expect(coalesce((SELECT ")
	b.verdict(b.stored)
	b.add(" FROM ", b.name, " r")
	b.whereKey()
	b.add("), 'forbidden'))")
}

func (b *opBuilder) returning() {
	b.add(" RETURNING ")
	b.expectStored()
}

func (b *opBuilder) set() {
	b.add(" SET ")
	b.list(slices.DeleteFunc(slices.Clone(b.columns), b.isKey), ", ", func(column int) string {
		return b.columnName(column) + " = " + b.value(column)
	})
}

func (b *opBuilder) insertValues() {
	b.add("INSERT INTO ", b.name, " AS r ")
	if len(b.columns) == 0 {
		b.add("DEFAULT VALUES")
		return
	}
	b.add("(")
	b.list(b.columns, ", ", b.columnName)
	b.add(") SELECT ")
	b.list(b.columns, ", ", b.value)
}

func (b *opBuilder) insert() {
	b.insertValues()
	b.returning()
}

func (b *opBuilder) update() {
	b.add("UPDATE ", b.name, " AS r")
	b.set()
	b.whereKey()
	b.returning()
}

func (b *opBuilder) remove() {
	b.add("DELETE FROM ", b.name, " AS r")
	b.whereKey()
	b.returning()
}

// upsert updates first, so that a row that exists need not be given whole. A row that appeared since the check was
// not locked by it, so both ways to an update test the rule again.
func (b *opBuilder) upsert() {
	b.add("WITH found AS (")
	if b.changes() {
		b.add("UPDATE ", b.name, " AS r")
		b.set()
		b.whereKey()
		b.add(" AND ")
		b.cond(b.write, b.stored)
		b.returning()
	} else {
		b.add("SELECT FROM ", b.name, " r")
		b.whereKey()
	}
	b.add(") ")
	b.insertValues()
	b.add(" WHERE NOT EXISTS (SELECT FROM found) ON CONFLICT (")
	b.list(b.table.Key, ", ", b.columnName)
	if b.changes() {
		b.add(") DO UPDATE")
		b.set()
		b.add(" WHERE ")
		b.expectStored()
		b.add(" = 'ok'")
	} else {
		b.add(") DO NOTHING")
	}
	b.returning()
}
