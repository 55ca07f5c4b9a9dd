package ivm

import (
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// feed is the operator that gives a root of a personal part its parents: the join values that the shared part exports.
//
// If the root is pinned to the user, as "my vote" is, it keeps windows only for the parents that have such a row. Its
// one route, "vote.person_id = me", tells it of every row that could start another. So a user with 3 votes on a shared
// list of 1,000 posts costs 3 windows. And a post that enters or leaves the list concerns only the users who have voted for
// it, which the registry can tell without running the view (ownjoins.go).
type feed struct{}

func (feed) apply(s *stage, changes []*store.Change) {
	if s.noteOwnJoins(changes); s.in.Feeds == nil {
		return
	}
	number := s.node.Query.Feed
	rows.Diff(s.feeds[number], s.in.Feeds[number], func(old, new rows.Row) {
		switch {
		case old.IsZero():
			s.demands[s.node.number] = append(s.demands[s.node.number], demand{s.hashOf(new), 1, new})
		case new.IsZero():
			s.demands[s.node.number] = append(s.demands[s.node.number], demand{s.hashOf(old), -1, old})
		}
	})
}

// hashOf returns the hash of the window for an exported join value.
func (r *run) hashOf(export rows.Row) uint32 { return r.env.Hasher.Key(0, export.KeyCells()) }

// startFeed makes the windows for the parents that the view had before this tick. It goes through the user's rows if
// those are fewer, and otherwise through the parents.
func (s *stage) startFeed() {
	parents := s.feeds[s.node.Query.Feed]
	if own := s.node.unjoined; own != nil && parents.Len() > 0 {
		request := access.Request{Source: own, Want: access.All, Most: 2*parents.Len() + 4}
		if s.Each(request, func(found store.Stored) bool { s.feedRow(found.Row); return true }) != access.GaveUp {
			return
		}
		s.Regret(own, 3*parents.Len())
	}
	for m := range parents.All() {
		s.feedParent(s.hashOf(m.Row), m.Row)
	}
}

// feedRow makes the window for a row that has none, if its list leaves out empty windows and the row has a parent.
func (s *stage) feedRow(cells row.Row) {
	if s.node.unjoined == nil {
		return
	}
	if hash, ok := s.hashJoin(s.node, cells, false); ok {
		if parent := s.feeds[s.node.Query.Feed].Find(0, s.key); !parent.IsZero() {
			s.feedParent(hash, parent)
		}
	}
}

func (s *stage) feedParent(hash uint32, parent rows.Row) {
	if i, found := s.findParent(hash, parent.Cells()); !found {
		s.addWindow(i, hash, parent).parents = 1
	}
}

// countExport counts the join value that a shown row has in some columns.
func (s *stage) countExport(number int, columns []int, cells row.Row, count int32) {
	var room [64]byte
	values := row.Row(room[:0])
	s.key = s.key[:0]
	for _, column := range columns {
		value := cells.Cell(column)
		if value == nil {
			return
		}
		values, s.key = values.Append(value), s.node.Query.Table.Type(column).AppendJoinKey(s.key, value)
	}
	member := rows.Member{Count: count, Row: s.tuple(values)}
	s.exports[number] = append(s.exports[number], member)
}
