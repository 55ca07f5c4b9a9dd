package sqlgen

import "slices"

// Most of what a statement costs Postgres is to start it. Nothing comes between the check and the change of an inert table, and no
// failure is explained, so one statement can be both. Its WHERE keeps a stranger from every lock, constraint and default. Its
// RETURNING judges the stored row, locks what grants that, and notes it for the last look.

// rulesReadTable reports whether a rule of the operation has a subquery on the table that it writes.
func (o *operation) rulesReadTable() bool {
	return reads(o.stored.Before, o.table) || reads(o.stored.After, o.table) || reads(o.fresh, o.table)
}

func (o *operation) alters(column int) bool {
	return slices.Contains(o.changed, column) || o.regenerates(column)
}

// updatesAtOnce reports whether the operation is an update that needs no check of its own.
func (o *operation) updatesAtOnce() bool {
	before, after := o.stored.Before, o.stored.After
	switch {
	case !o.inert || o.verb != update || !o.changes() || len(o.fixed)+len(o.unsure) > 0 || needs(after, o.regenerates):
		return false
	case !hasSubquery(before) && !hasSubquery(after):
		return true
	case !o.relies.Shared && o.relies.hasLocks(): // only a check can wait briefly for the row; see lockRowFirst
		return false
	}
	// RETURNING cannot see the former values, by which the rows that granted the change would have to be found.
	return !o.rulesReadTable() && !(hasSubquery(before) && needs(before, o.alters))
}

func (b *changeBuilder) updateAtOnce() {
	before, after := b.stored.Before, b.stored.After
	b.add("WITH changed AS (UPDATE ", b.name, " AS r")
	b.set()
	b.whereKey()
	b.add(" AND (") // IS TRUE keeps Postgres from making a join of a subquery
	b.cond(before, b.row)
	if after != before || needs(after, b.alters) {
		b.add(" AND ")
		b.cond(after, b.proposed(after, b.changed))
	}
	b.add(") IS TRUE RETURNING ")
	if after != before && hasSubquery(before) {
		b.add("CASE")
		b.whenGranted(before, b.row, func() { b.verdict(after, b.row, sqlOK) })
		b.add(" ELSE ", sqlForbidden, " END")
	} else {
		b.verdict(after, b.row, sqlOK)
	}
	b.add(" AS verdict")
	b.weigh()
	b.add(") SELECT levada.expect(coalesce((SELECT verdict FROM changed), ", sqlNotFound, "))")
}

// insertsAtOnce is updatesAtOnce for an insert. DEFAULT VALUES allows no WHERE.
func (o *operation) insertsAtOnce() bool {
	return o.inert && o.verb == insert && len(o.columns) > 0 && !o.rulesReadTable()
}

func (b *changeBuilder) insertAtOnce() {
	b.insertValues()
	if !needs(b.fresh, b.lacks) { // or else a check could not tell either
		b.add(" WHERE levada.expect(CASE WHEN ")
		b.cond(b.fresh, b.proposed(b.fresh, b.columns))
		b.add(" THEN ", sqlOK, " ELSE ", sqlForbidden, " END) IS NOT NULL")
	}
	b.add(" RETURNING levada.expect(")
	b.verdict(b.fresh, b.row, sqlOK)
	b.add(")")
	b.weigh()
	b.noteID()
}
