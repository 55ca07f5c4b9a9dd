package sqlgen

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
)

// changeBuilder builds the statements that write an operation's row. Each judges the row once more as it was written.
// Its fields tell whoever runs the statement how to read a failure, and are as in Statement.
type changeBuilder struct {
	checkBuilder
	upserts bool
	inserts *operation
	partial bool
}

// appendStatements adds a check and then the change. The check comes first, and covers the new values, because a
// constraint that failed earlier would tell a stranger about other rows. The change checks once more what was stored.
func (o *operation) appendStatements(statements []Statement) []Statement {
	if slices.Contains(o.relies.Omitted, o.number) {
		return append(statements, o.omission())
	}
	if whole := o.withDefaults(); whole != nil {
		statements, o = append(statements, o.statement((*changeBuilder).check), whole.statement((*changeBuilder).draw)), whole
	}
	steps := append(make([]func(*changeBuilder), 0, 4), (*changeBuilder).check)
	if o.mayTrespass() {
		steps = append(steps, (*changeBuilder).noteBeside)
	}
	switch {
	case o.updatesAtOnce():
		steps[0] = (*changeBuilder).updateAtOnce
	case o.insertsAtOnce():
		steps[0] = (*changeBuilder).insertAtOnce
	case (o.verb == upsert || o.verb == remove) && slices.Contains(o.relies.Plain, o.table):
		steps = append(steps, o.plainSteps()...)
	case o.verb == insert:
		steps = append(o.judgeAhead(steps, insert), (*changeBuilder).insert)
	case o.verb == upsert:
		steps = append(steps, (*changeBuilder).upsert)
	case o.verb == remove:
		steps = append(steps, (*changeBuilder).remove)
	case o.changes():
		steps = append(o.judgeAhead(steps, update), (*changeBuilder).update)
	}
	if len(steps) > 1 && o.mute() && o.knowsKey() {
		steps = append(steps, (*changeBuilder).weighStored)
	}
	if o.mayTrespass() {
		steps = append(steps, (*changeBuilder).checkTrespass)
	} else if len(steps) > 1 && (!o.inert || o.verb == upsert) {
		steps = append(steps, (*changeBuilder).checkUnreturned)
	}
	if o.readsOwnTable() {
		steps = append(steps, (*changeBuilder).checkAfter)
	}
	if o.makesPlainID() {
		steps = append(steps, (*changeBuilder).doubtID)
	}
	if o.trace != nil {
		steps = slices.Insert(steps, 1, o.trace.noteFound)
	}
	for _, step := range steps {
		statements = append(statements, o.statement(step))
	}
	return statements
}

func (o *operation) statement(step func(*changeBuilder)) Statement {
	b := &changeBuilder{checkBuilder: checkBuilder{rowBuilder: o.newRowBuilder()}}
	b.checking = o.inert && !o.rulesReadTable()
	spare := b.borrowText()
	step(b)
	first, rest, _ := bytes.Cut(b.text, []byte(" "))
	sql := string(first) + mark + string(rest)
	b.returnText(spare)
	return Statement{
		SQL: sql, Args: b.args, Op: o.number, refusals: b.refusals, Upserts: b.upserts, inserts: b.inserts,
		Table: o.table, Partial: b.partial, Relies: len(o.relies.relied) > 0,
	}
}

// checkUnreturned judges a mute insert in place of its RETURNING. Its refusal must lead to as many runs as a duplicate does.
func (b *changeBuilder) checkUnreturned() {
	if b.mute() && b.verb != update && b.mayInsert() {
		b.inserts = b.operation
	}
	b.checkSkipped()
}

func (b *changeBuilder) returning(rule *query.Cond) {
	if b.mute() {
		b.partial = true // until checkUnreturned
		return
	}
	b.add(" RETURNING ")
	b.judgeWritten(rule)
}

func (b *changeBuilder) judgeWritten(rule *query.Cond) {
	b.add("levada.expect(")
	if b.apart() && hasSubquery(rule) {
		b.sameAsJudged(rule)
	} else {
		b.verdict(rule, b.row, b.withinBounds())
	}
	b.add("), ", noteRow(rowWritten))
	if b.verb != remove {
		b.weigh()
	}
	if b.readsOwnTable() {
		b.add(", ", b.noteKey())
	}
}

func (b *changeBuilder) set() {
	b.add(" SET ")
	b.list(b.changed, ", ", func(column int) string { return b.columnName(column) + " = " + b.assigned(column) })
}

func (b *changeBuilder) insertValues() {
	b.inserts = b.operation
	b.add("INSERT INTO ", b.name, " AS r ")
	if len(b.columns) == 0 {
		b.add("DEFAULT VALUES")
		return
	}
	b.add("(")
	b.list(b.columns, ", ", b.columnName)
	b.add(")")
	if b.verb == upsert || b.drawsSerial() {
		b.add(" OVERRIDING SYSTEM VALUE")
	}
	b.add(" SELECT ")
	b.list(b.columns, ", ", b.value)
}

func (b *changeBuilder) insert() {
	b.insertValues()
	b.returning(b.fresh)
	b.noteID()
}

func (b *changeBuilder) update() {
	b.add("UPDATE ", b.name, " AS r")
	b.set()
	b.whereKey()
	b.returning(b.stored.After)
}

func (b *changeBuilder) remove() {
	b.add("DELETE FROM ", b.name, " AS r")
	b.whereKey()
	b.returning(b.stored.Before)
}

// upsert updates a row that exists, which therefore need not be given whole. A row that appeared since the check was
// not locked by it, so both ways to a stored row test the rule again. A hidden row, or one that appears during this very
// statement, is met as a conflict. It is returned as an inserted one is, and so must pass the rule for inserts as well.
func (b *changeBuilder) upsert() {
	b.upserts = true
	b.add("WITH found AS (SELECT levada.expect(")
	b.onceNoted(b.checkFound)
	b.add(")")
	b.fromRow()
	b.add(" AND NOT ", rowHidden, " FOR NO KEY UPDATE)")
	if b.changes() {
		b.add(", changed AS (UPDATE ", b.name, " AS r")
		b.set()
		b.whereKey()
		b.add(" AND EXISTS (SELECT FROM found)")
		b.returning(b.stored.After)
		b.add(")")
	}
	if !b.mayInsert() { // so the check has found the row, and locked it
		b.add(" SELECT NULL FROM found")
		return
	}
	b.add(" ")
	b.insertValues()
	b.add(" WHERE NOT EXISTS (SELECT FROM found) ON CONFLICT (")
	b.list(b.table.Key, ", ", b.columnName)
	b.add(") DO UPDATE")
	if b.changes() {
		b.set()
	} else { // this is never done, but unlike DO NOTHING it locks the row and shows it to the rule
		b.add(" SET ", b.columnName(b.table.Key[0]), " = DEFAULT")
	}
	b.add(" WHERE (levada.expect(")
	b.onceNoted(b.checkFound)
	b.add(") IS NULL)", ne, strconv.FormatBool(b.changes()))
	b.add(" RETURNING levada.expect(CASE WHEN ", noRowFound, " THEN ", sqlOK, " ELSE ")
	b.verdict(b.stored.After, b.row, sqlOK)
	b.add(" END), ")
	b.judgeWritten(b.fresh)
}

// checkFound is checkStored for an upsert's change. It tells checkAfter, if there will be one, which row it has found, and
// that the rule for updates applies.
func (b *changeBuilder) checkFound() {
	if !b.readsOwnTable() && !b.blank { // a backend asks too
		b.checkStored(sqlForbidden)
		return
	}
	b.add("CASE WHEN pg_catalog.set_config(", updatedSetting, ", ", b.numberArg(), ", true)", ne, "''")
	if b.readsOwnTable() {
		b.add(" AND ", b.noteKey(), " IS NOT NULL")
	}
	b.add(" THEN ")
	b.checkStored(sqlForbidden)
	b.add(" END")
}
