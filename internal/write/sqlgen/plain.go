package sqlgen

import "slices"

// On a table that has a RULE, Postgres may refuse an upsert's WITH and ON CONFLICT, and a delete's RETURNING. It also
// refuses ON CONFLICT if the key's columns have a deferrable constraint. The write then runs again, and that table's
// upserts and deletes are made of plain statements. Those change no stored row but the one that the check has locked.

// A rule INSTEAD of inserts or updates forbids their RETURNING too. Such a mute change is then judged as one that a trigger has
// skipped: by the row that has its key afterwards. So an insert must give its key, or draw it (drawn.go).
func (o *operation) mute() bool {
	return o.verb != remove && slices.Contains(o.relies.Mute, o.table)
}

// knowsKey reports whether the operation's row can be looked for even if no RETURNING has run.
func (o *operation) knowsKey() bool { return !slices.ContainsFunc(o.table.Key, o.lacks) }

func (b *changeBuilder) weighStored() {
	b.partial = true
	b.add("SELECT NULL")
	b.weigh()
	b.fromRow()
}

// plainSteps returns the statements that take the place of an upsert's or a delete's change.
func (o *operation) plainSteps() []func(*changeBuilder) {
	if o.verb == remove {
		return []func(*changeBuilder){(*changeBuilder).lockDoomed, (*changeBuilder).judgeDoomed, (*changeBuilder).removePlainly}
	}
	steps := []func(*changeBuilder){(*changeBuilder).chooseBranch}
	if o.changes() {
		steps = append(o.judgeAhead(steps, update), (*changeBuilder).updateIfFound)
	}
	if o.mayInsert() {
		steps = append(o.judgeAhead(steps, insert), (*changeBuilder).insertUnlessFound)
	}
	return steps
}

// chooseBranch notes whether an upsert's check has found its row. A rule's action repeats its statement's WHERE, perhaps
// after the change, so that must test a setting which no RETURNING alters.
func (b *changeBuilder) chooseBranch() {
	b.partial = true
	b.add("SELECT CASE WHEN ", rowHidden, " THEN ", sqlBlind, " END, pg_catalog.set_config(", updatedSetting,
		", CASE WHEN ", noRowFound, " THEN '' ELSE ", b.numberArg(), " END, true)")
}

const notedUpdate = "pg_catalog.current_setting(" + updatedSetting + ")"

func (b *changeBuilder) updateIfFound() {
	b.partial = b.mayInsert()
	b.add("UPDATE ", b.name, " AS r")
	b.set()
	b.whereKey()
	b.add(" AND ", notedUpdate, ne, "''")
	b.returning(b.stored.After)
}

// insertUnlessFound fails on the key for a hidden row, and for one that has come since the check. A further attempt finds that.
func (b *changeBuilder) insertUnlessFound() {
	b.upserts = true
	b.insertValues()
	b.add(" WHERE ", notedUpdate, eq, "''")
	b.returning(b.fresh)
}

// fromChecked is fromRow for a delete, which leaves alone a row that has come since its check.
func (b *changeBuilder) fromChecked() {
	b.fromRow()
	b.add(" AND ", notedRow, ne, "''")
}

// lockDoomed takes the lock of a DELETE, so that no row can come to refer to this one once it has been judged.
func (b *changeBuilder) lockDoomed() {
	b.add("SELECT NULL")
	b.fromChecked()
	b.add(" FOR UPDATE")
}

func (b *changeBuilder) judgeDoomed() {
	b.add("SELECT levada.expect(")
	b.verdict(b.stored.Before, b.row, b.withinBounds())
	b.add(")")
	b.fromChecked()
}

func (b *changeBuilder) removePlainly() {
	b.add("DELETE")
	b.fromChecked()
}
