package write

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// whenGranted adds the arm of a CASE for a rule that holds. In an operation's check it also locks the rows that the
// rule's subqueries have found, so that whoever takes them away waits for the write. If one was taken away meanwhile,
// the write runs again, since another may have come in its place.
//
// No later statement locks, because Postgres passes over a row that the same statement has changed.
func (b *opBuilder) whenGranted(rule *query.Cond, s subject, then func()) {
	locks := b.checking && len(appendTablesRead(nil, rule)) > 0
	b.add(" WHEN ")
	b.locking = locks
	b.cond(rule, s)
	b.locking = false
	b.add(" THEN ")
	then()
	if locks {
		b.add(" WHEN ")
		b.cond(rule, s)
		b.add(" THEN '", verdictRaced, "'")
	}
}

// lockingSubquery adds a SELECT that locks the rows which meet a subquery. Postgres cannot turn a subquery that locks into
// a join, and would run it for each candidate. So the inner ones lock in a second step, for a row that has been found.
func (b *sqlBuilder) lockingSubquery(q *query.Query, parent subject) {
	if len(appendTablesRead(nil, q.Where)) == 0 {
		b.subquery("", q, parent)
		b.add(grantLock(q.Where))
		return
	}
	b.add("SELECT FROM (")
	found := b.subquery(" *", q, parent)
	b.add(" OFFSET 0", grantLock(q.Where), ") ", found.alias, " WHERE ") // the offset keeps the steps apart
	b.cond(q.Where, found)
}

// grantLock returns the lock for a row that meets a subquery's condition. A row that names the user, as a membership
// does, is kept from any change. Many users may rely on any other, which is only kept from being deleted.
//
// FOR SHARE would do for neither. Writes whose triggers count in that row would deadlock, and a user's overlapping
// writes could keep a revocation waiting for ever.
func grantLock(where *query.Cond) string {
	if namesUser(where) {
		return " FOR NO KEY UPDATE"
	}
	return " FOR KEY SHARE"
}

// namesUser reports whether every row that meets a condition has the user's id in some column.
func namesUser(c *query.Cond) bool {
	switch c.Op {
	case query.And:
		return slices.ContainsFunc(c.Parts, namesUser)
	case query.Or:
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !namesUser(part) })
	}
	return c.NamesUser()
}
