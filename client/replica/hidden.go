package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A row lacks a guarded column family if a rule hides that, but also if no query has asked for it. The device can tell the two
// apart only in a row that the node has listed for a query which shows the family.

// asked has the guarded families that some complete queries have asked for, by the row. It looks at only as many as it must.
type asked struct {
	replica  *Replica
	rest     []*Query
	families map[Item]row.Families
}

// newAsked takes the query that is the likeliest to have listed the rows.
func (r *Replica) newAsked(likeliest *Query) *asked {
	rest := slices.Clone(r.CompleteQueries())
	if at := slices.Index(rest, likeliest); at > 0 {
		rest[0], rest[at] = rest[at], rest[0]
	}
	return &asked{replica: r.withoutPending(), rest: rest, families: map[Item]row.Families{}}
}

func guardedShown(q *query.Query) row.Families { return q.Chosen & q.Table.Guarded() }

// showsGuarded reports whether q or a relation of it shows a guarded family.
func showsGuarded(q *query.Query) bool {
	return guardedShown(q) != 0 || slices.ContainsFunc(q.Related, func(child query.Related) bool { return showsGuarded(child.Query) })
}

// mayLackReadable reports whether a row of q would seem to have a hidden column which the user may read.
func (a *asked) mayLackReadable(q *query.Query, data row.Row) bool {
	if guardedShown(q) == 0 {
		return false
	}
	lacked, item := guardedShown(q)&^q.Table.FamiliesIn(data), itemOf(q.Table, data)
	for ; lacked&^a.families[item] != 0 && len(a.rest) > 0; a.rest = a.rest[1:] {
		a.note(a.rest[0], a.rest[0].root, nil, map[aggregateOf]bool{})
	}
	return lacked&^a.families[item] != 0
}

func (a *asked) note(of *Query, q *query.Query, parent row.Row, seen map[aggregateOf]bool) {
	list := aggregateOf{q, string(q.AppendOf(nil, nil, parent))}
	if seen[list] || !showsGuarded(q) {
		return
	}
	seen[list] = true
	q, rows := a.replica.shown(&Query{root: of.root, Complete: true}, q, parent)
	for _, listed := range rows {
		a.families[itemOf(q.Table, listed.data)] |= guardedShown(q)
		for _, child := range q.Related {
			a.note(of, child.Query, listed.data, seen)
		}
	}
}

// showsUnasked reports whether a query's answer has such a row, at any depth.
func (r *Replica) showsUnasked(q *Query, answer []Row) bool {
	if !showsGuarded(q.root) {
		return false
	}
	a, seen := r.newAsked(q), map[*Row]bool{} // parents share lists
	var has func(rows []Row) bool
	has = func(rows []Row) bool {
		if len(rows) == 0 || seen[&rows[0]] {
			return false
		}
		seen[&rows[0]] = true
		return slices.ContainsFunc(rows, func(shown Row) bool {
			return a.mayLackReadable(shown.query, shown.data) || slices.ContainsFunc(shown.related, has)
		})
	}
	return has(answer)
}
