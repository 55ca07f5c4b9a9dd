package ivm

import (
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// feed is the operator that gives a root of a personal part its parents: the join values that the shared part exports.
//
// If the root is pinned to the user (pinned.go), a post that enters or leaves the list concerns only the users who have voted
// for it, which the registry can tell without running the view (ownjoins.go).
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
func (p *pass) hashOf(export rows.Row) uint32 { return p.env.Hasher.Key(0, export.KeyCells()) }

// startFeed makes the windows for the parents that the view had before this tick. It goes through the user's rows if
// those are fewer, and otherwise through the parents.
func (s *stage) startFeed() {
	parents := s.feeds[s.node.Query.Feed]
	if !s.eachOwnRow(parents.Len(), s.openWindowFor) {
		for m := range parents.All() {
			s.openWindow(s.hashOf(m.Row), m.Row)
		}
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
