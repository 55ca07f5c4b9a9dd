package ivm

import (
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// A list that is pinned to the user, as "my vote" is, keeps windows only for the parents that have such a row. Its one route,
// "vote.person_id = me", tells it of every row that could start another. So a user with 3 votes on a list of 1,000 posts costs
// 3 windows. That is so for a root of a personal part (feed.go), and for a relation that joins by its parent's key, which is
// called sparse. A sparse relation finds a row's parent in the copy, and then among the entries of the list above.
//
// Invariant: a window of a sparse relation has one parent.

func (n *Node) isSparse() bool { return n.unjoined != nil && n.Parent != nil }

// eachOwnRow visits all of the user's rows of a pinned list, or reports false if going through its parents is cheaper.
func (s *stage) eachOwnRow(parents int, visit func(cells row.Row)) bool {
	own := s.node.unjoined
	if own == nil || parents == 0 {
		return false
	}
	request := access.Request{Source: own, Want: access.All, Most: 2*parents + 4}
	if s.Each(request, func(found store.Stored) bool { visit(found.Row); return true }) != access.GaveUp {
		return true
	}
	s.Regret(own, 3*parents)
	return false
}

// startSparse replaces a sparse relation's windows, which have no entries, by a demand for each parent that may need one.
func (s *stage) startSparse() {
	n, above := s.node, s.lists[s.node.Parent.number].entries
	s.windows, s.unsettled, s.demands[n.number] = s.windows[:0], s.unsettled[:0], s.demands[n.number][:0]
	ask := func(parent rows.Row) {
		if hash, joins := s.hashJoin(n, parent.Cells(), true); joins {
			s.demands[n.number] = append(s.demands[n.number], demand{hash, 1, parent})
		}
	}
	if s.eachOwnRow(len(above)/2, func(cells row.Row) { // each of those takes a lookup too
		if parent := s.shownParent(cells); !parent.IsZero() {
			ask(parent)
		}
	}) {
		return
	}
	for _, e := range above {
		if e.shown && e.passes {
			ask(e.row)
		}
	}
}

// shownParent returns the parent of a sparse relation's row, if the list above shows that. That list has had its turn.
func (s *stage) shownParent(cells row.Row) (parent rows.Row) {
	n := s.node.Parent
	above := &s.lists[n.number]
	s.Each(access.Request{Source: s.node.reverse, Parent: cells, Want: 1}, func(found store.Stored) bool {
		hash, joins := s.hashJoin(n, found.Row, false)
		if w := above.windowFor(n, hash, found.Row); joins && w != nil {
			if at := above.locate(n, w, found.Row, s.Steps()); at.found && above.entries[at.index].shown &&
				above.entries[at.index].passes {
				parent = above.entries[at.index].row
			}
		}
		return true
	})
	return parent
}

// openWindowFor makes the window for a row that has none, if its list leaves out empty windows and the row has a parent.
func (s *stage) openWindowFor(cells row.Row) {
	if s.node.unjoined == nil {
		return
	}
	hash, joins := s.hashJoin(s.node, cells, false)
	var parent rows.Row
	switch {
	case !joins:
	case s.node.isSparse():
		parent = s.shownParent(cells)
	default:
		parent = s.feeds[s.node.Query.Feed].Find(0, s.key)
	}
	if !parent.IsZero() {
		s.openWindow(hash, parent)
	}
}

func (s *stage) openWindow(hash uint32, parent rows.Row) {
	i, found := s.findParent(hash, parent.Cells())
	if !found {
		s.addWindow(i, hash, parent)
	}
	s.windows[i].parents = 1
}
