package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// reversal follows a subquery's joins backwards from one changed row, and adds the list's rows that it comes to to the stage's
// rejudge.
//
// A row such as an account can have thousands of posts, of which a top 20 has one. So the last step, from a subquery to
// its list, asks the copy only for rows that could enter the list, and finds those that could leave among the list's entries.
type reversal struct {
	*stage
	// until is the work of the pass from which reading the whole list again is cheaper.
	until int
	// adds says that the subquery may have gained the row. A driver may then have gained one too.
	adds bool
	// The change may make a row of the list pass that failed, or fail that passed. A condition is monotonic in each of its
	// subqueries, so a row that comes or goes does only one of those. Unless it admits, a row without an entry gains no evidence.
	admits, expels bool
}

// shortList is the most entries, or windows, that are looked through for one change.
var shortList = threshold.New("entries in a list", 256, 0, 2, 4)

// left returns the work that may still be done.
func (r reversal) left() int {
	const judgeWork = 4
	return r.until - r.Work - judgeWork*len(r.rejudge)
}

// follow starts from the changed row. If that leads to too many rows, it starts from the list instead.
func (r reversal) follow(n *Node, cells row.Row) {
	if r.findParents(n, cells) {
		return
	}
	if r.node.Query.Aggregate != nil || !r.isShort() || r.admits && !r.node.oneForEachWindow() {
		r.reread = true
		return
	}
	if r.admits {
		r.reopenEmptyWindows()
	}
	if !r.rejudgesAll && (r.expels || r.node.hasEvidence) {
		r.rejudgesAll = true
		for _, e := range r.entries {
			r.rejudgeEntry(e)
		}
	}
}

func (l *list) isShort() bool { return !shortList.ExceededBy(max(len(l.entries), len(l.windows))) }

// findParents starts from one row of a subquery. It reports false if it has given up.
func (r reversal) findParents(n *Node, cells row.Row) bool {
	if r.adds && !r.router.FollowDriver(&n.routing, cells) {
		return false
	}
	// No verdict depends on a join value that was never looked up, unless a driver has spared the view that lookup.
	if !(r.adds && r.routes.HasDrivers()) && !r.router.Watches(&n.routing, cells) {
		return true
	} else if len(n.Query.On) == 0 || r.left() <= 0 {
		return false
	}
	short := n.seenInEntries && r.isShort()
	switch {
	case short && !r.admits:
		r.findEntries(n, cells)
	case short && r.node.oneForEachWindow():
		r.findEntries(n, cells)
		r.reopenEmptyWindows()
	case n.reverseInOrder != nil && !r.windows[0].complete && len(r.entries) > 0:
		last := r.entries[len(r.entries)-1].row.Cells()
		return r.readParents(n, n.reverseInOrder, cells, last)
	default:
		return r.readParents(n, n.reverse, cells, nil)
	}
	return r.left() > 0
}

// readParents reads the parents from the copy: all of them, or in the list's order up to a last row.
func (r reversal) readParents(n *Node, parents *access.Source, cells, last row.Row) bool {
	ok := true
	// The lookup ends with the first row that is accepted, which is the first that is not needed.
	outcome := r.Each(access.Request{Source: parents, Parent: cells, Want: wantedUpTo(last), Most: r.left()}, func(p store.Stored) bool {
		switch {
		case n.Parent.number < 0:
			ok = ok && r.findParents(n.Parent, p.Row)
		case last != nil && parents.Table.Compare(parents.Order, p.Row, last) > 0:
			return true
		default:
			r.rejudge = append(r.rejudge, p)
		}
		return last == nil
	})
	if outcome == access.GaveUp {
		r.Regret(parents, int(r.fillWork))
	}
	return ok && outcome != access.GaveUp && r.left() > 0
}

func wantedUpTo(last row.Row) int {
	if last == nil {
		return access.All
	}
	return 1
}

// findEntries finds the parents that the list has.
func (r reversal) findEntries(n *Node, cells row.Row) {
	r.Spend(1 + len(r.entries)/8)
	for _, e := range r.entries {
		if !slices.ContainsFunc(n.Query.On, func(j query.Join) bool {
			child, parent := cells.Cell(j.Child), e.row.Cells().Cell(j.Parent)
			return child == nil || parent == nil || !n.Query.Table.Type(j.Child).Equal(child, parent)
		}) {
			r.rejudgeEntry(e)
		}
	}
}

// rejudgeEntry reads the entry's row again, since the entry is from before the tick and may lack some column families.
func (r reversal) rejudgeEntry(e entry) {
	const getWork = 3
	r.Spend(getWork)
	t := r.node.Query.Table
	r.key = t.Indexes[0].AppendSortKey(r.key[:0], e.row.Cells())
	if now, ok := r.Store.Get(t, r.key); ok && r.node.passes(&r.Reader, now.Row) {
		r.rejudge = append(r.rejudge, now)
	}
}

// reopenEmptyWindows has settle look again for the row of each window that has none.
func (r reversal) reopenEmptyWindows() {
	if r.reopened {
		return
	}
	r.reopened = true
	r.Spend(len(r.windows) / 8)
	for i := range r.windows {
		w := &r.windows[i]
		if from, to := r.span(w); from == to {
			w.complete = false
			r.unsettle(w)
		}
	}
}

// oneForEachWindow reports whether a list has a window for each parent, and joins by its own key.
func (n *Node) oneForEachWindow() bool {
	return n.unjoined == nil && !slices.ContainsFunc(n.Query.Table.Key, func(column int) bool {
		return !slices.ContainsFunc(n.Query.On, func(j query.Join) bool { return j.Child == column })
	})
}

// planReversal prepares the ways from a subquery back to its parent.
func (p *Plan) planReversal(n *Node) {
	on, parent := n.Query.On, n.Parent
	backwards := make([]query.Join, len(on))
	for i, j := range on {
		backwards[i] = query.Join{Child: j.Parent, Parent: j.Child}
	}
	// Only the parent's own tests may narrow this. A parent that has just failed another subquery must still be found.
	t, tests := parent.Query.Table, conjunction(parent.Source.Tests)
	n.reverse = access.NewSource(t, backwards, tests, nil, p.secret)
	if parent.number < 0 || parent.Query.Aggregate != nil || query.NamesKey(on, t) {
		return
	}
	n.seenInEntries = parent.Query.Families == 0 ||
		!slices.ContainsFunc(on, func(j query.Join) bool { return t.FamilyOf(j.Parent)&parent.Query.Families == 0 })
	if parent.Parent == nil && p.Kind != compile.PersonalRows && parent.Source.Order != nil {
		n.reverseInOrder = access.NewSource(t, backwards, tests, parent.order, p.secret)
	}
}
