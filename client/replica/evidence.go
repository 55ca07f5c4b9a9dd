package replica

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A node sends no evidence for an aggregate. So where the replica has no witness of an "exists", there may still be one,
// unless some complete query would have brought it.

// coverage has the values of a subquery's join for which the replica has a witness if there is one.
type coverage struct {
	all   bool
	joins map[string]bool
}

func filtersOf(c *query.Cond) []*query.Cond {
	switch c.Op {
	case query.And:
		return c.Parts
	case query.True:
		return nil
	}
	return []*query.Cond{c}
}

func existsIn(c *query.Cond) (all []*query.Cond) {
	if c.Query != nil {
		return []*query.Cond{c}
	}
	for _, part := range c.Parts {
		all = append(all, existsIn(part)...)
	}
	return all
}

func subqueriesOf(c *query.Cond) (all []*query.Query) {
	for _, exists := range existsIn(c) {
		all = append(all, exists.Query)
	}
	return all
}

// hasAllOf reports whether a query has every row of a subquery, their joins and its limit aside. It has only the rows in
// which the user may read each guarded family that it uses.
func hasAllOf(q, sub *query.Query) bool {
	narrows := func(a *query.Cond) bool {
		return a.Op != query.Lookup && !slices.ContainsFunc(filtersOf(sub.Where), func(b *query.Cond) bool { return reflect.DeepEqual(a, b) })
	}
	return q.Table == sub.Table && q.Aggregate == nil && (q.Ranking == nil || !q.IsBounded()) && sub.Needs()&^q.Needs() == 0 &&
		q.Families&q.Table.Guarded()&^sub.Families == 0 && !slices.ContainsFunc(filtersOf(q.Where), narrows)
}

func (e *evaluation) coverageOf(parent *row.Table, sub *query.Query) coverage {
	c, known := e.covered[sub]
	if known {
		return c
	}
	c.joins = map[string]bool{}
	covers := func(child *query.Query) bool { return slices.Equal(child.On, sub.On) && hasAllOf(child, sub) }
	for _, other := range e.replica.CompleteQueries() {
		q := other.root
		c.all = c.all || q.Limit == query.NoLimit && hasAllOf(q, sub)
		shows := slices.ContainsFunc(q.Related, func(child query.Related) bool {
			return child.Query.Limit == query.NoLimit && !child.Query.IsRankedJunction() && covers(child.Query)
		})
		denies := slices.ContainsFunc(filtersOf(q.Where), func(f *query.Cond) bool { return f.Op == query.NotExists && covers(f.Query) })
		if q.Table == parent && q.Aggregate == nil && (shows || denies) {
			for _, listed := range e.replica.withoutPending().list(&Query{root: q, Complete: true}, q, row.Row(nil)) {
				c.joins[string(sub.AppendOf(nil, nil, listed.data))] = true
			}
		}
	}
	if e.covered == nil {
		e.covered = map[*query.Query]coverage{}
	}
	e.covered[sub] = c
	return c
}

// isCertain reports whether the rows of r, which may be without the pending writes, decide if a row matches.
func (e *evaluation) isCertain(r *Replica, q *query.Query, data row.Row) bool {
	inDoubt := func(sub *query.Query) bool {
		doubted := false
		for _, child := range r.joined(sub, data) {
			if !e.isCertain(r, sub, child) {
				doubted = true
			} else if r.matches(sub, child) {
				return false
			}
		}
		return doubted || !e.holdsAllChildren(q.Table, sub, data)
	}
	return !possible(q.Where, q.Table, data) || !slices.ContainsFunc(subqueriesOf(q.Where), inDoubt)
}

func (e *evaluation) holdsAllChildren(t *row.Table, sub *query.Query, parent row.Row) bool {
	theirs := 0 // so many columns of the children's key are in the join
	for _, join := range sub.On {
		if parent.Cell(join.Parent) == nil {
			return true
		}
		if slices.Contains(sub.Table.Key, join.Child) {
			theirs++
		}
	}
	isSeen := func(r *Replica) bool {
		return slices.ContainsFunc(r.joined(sub, parent), func(child row.Row) bool { return sees(sub, child) })
	}
	c := e.coverageOf(t, sub)
	return c.all || c.joins[string(sub.AppendOf(nil, nil, parent))] ||
		theirs == len(sub.Table.Key) && (isSeen(e.replica) || isSeen(e.replica.withoutPending())) ||
		e.replica.hasOnlyPendingChildren(t, sub, parent)
}

// isInDoubt reports whether the device cannot tell if the row with some key matches, before the pending writes or after.
func (e *evaluation) isInDoubt(q *query.Query, like row.Row) bool {
	return slices.ContainsFunc([]*Replica{e.replica.withoutPending(), e.replica}, func(r *Replica) bool {
		data := r.find(q.Table, like)
		return data != nil && !e.isCertain(r, q, data)
	})
}

// hasChangedChildren reports whether the pending writes have changed a held row that one of q's subqueries reads for a row.
func (r *Replica) hasChangedChildren(q *query.Query, data row.Row) bool {
	return slices.ContainsFunc(subqueriesOf(q.Where), func(sub *query.Query) bool {
		before := r.withoutPending()
		return slices.ContainsFunc(slices.Concat(before.joined(sub, data), r.joined(sub, data)), func(child row.Row) bool {
			return possible(sub.Where, sub.Table, child) && (r.isChanged(sub.Table, child) || r.hasChangedChildren(sub, child))
		})
	})
}

// isChanged reports whether the row with some key differs with the pending writes.
func (r *Replica) isChanged(t *row.Table, like row.Row) bool {
	return !bytes.Equal(r.withoutPending().find(t, like), r.find(t, like))
}
