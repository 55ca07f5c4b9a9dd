package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// refill reads the rows after a window's last entry, until it has its limit and its spare rows. It returns how many
// entries it has added.
func (s *stage) refill(w *window, from, to, passing int) int {
	n, limit := s.node, s.limit()
	q := access.Request{Source: n.Source, Parent: w.parent.Cells(), Want: limit, Tally: &s.tally}
	if limit != access.All {
		q.Want = limit + s.spare() - passing
	}
	if from < to {
		q.After = s.entries[to-1].row.Cells()
	}
	// A source without an order can give a row twice, so its rows are counted only once they have been sorted.
	unordered, sortAt := n.Source.Order == nil, 1024
	if s.plan.Kind == compile.ValueSet { // which is to give up as soon as it has too many
		sortAt = mostGathered + 1
	}
	outcome := s.Each(q, func(found store.Stored) bool {
		v, size := s.judge.verdict(n, found.Row), 0
		if v.matters() {
			size = s.addRead(found, v)
		}
		if !v.passes && v.matters() && s.plan.Kind == compile.CommonRows {
			s.failing++
			s.checkMentions(s.failing - s.rows)
		}
		if v.passes && !unordered && passing < limit {
			passing, s.rows, s.bytes = passing+1, s.rows+1, s.bytes+size
			s.checkBudget(s.rows, s.bytes)
		} else if unordered && len(s.read) >= sortAt {
			s.sortRead()
			sortAt = len(s.read) + len(s.read)/2 + 64
		}
		return v.passes
	})
	if s.keepRead(); unordered {
		s.rows, s.bytes = s.sortRead()
	}
	w.complete = outcome == access.Exhausted
	added := len(s.read)
	s.insert(n, to, added)
	for i, c := range s.read {
		s.set(w, to+i, c)
	}
	clear(s.read)
	s.read = s.read[:0]
	return added
}

// addRead takes a row that refill has found, and returns the size of its entry. Small rows are copied a few at a time, so
// that the waits for memory overlap.
func (s *stage) addRead(found store.Stored, v verdict) (size int) {
	s.read, s.unkept = append(s.read, candidate{verdict: v}), append(s.unkept, found)
	if q := s.node.Query; q.Families == 0 && len(found.Row) < bytesPerWork && len(s.unkept) < keptAtOnce {
		return len(found.Row)
	}
	s.keepRead()
	return len(s.read[len(s.read)-1].row.Cells())
}

const keptAtOnce = 16

func (s *stage) keepRead() {
	if len(s.unkept) > 1 {
		var slots [keptAtOnce]mapped.Span
		for i, found := range s.unkept {
			slots[i] = s.env.Rows.Expect(s.node.Query.Table, found.Row)
		}
		mapped.Fetch(slots[:len(s.unkept)]...)
	}
	for i, found := range s.unkept {
		s.read[len(s.read)-len(s.unkept)+i].row = s.entryOf(found)
	}
	clear(s.unkept)
	s.unkept = s.unkept[:0]
}

// sortRead puts the rows that refill has read in order, each once. It checks the budget, and returns how many rows and
// bytes the list has read with them.
func (s *stage) sortRead() (count, bytes int) {
	s.keepRead()
	if n := s.node; len(s.read) > 1 {
		access.Sort(&s.Reader, n.Query.Table, n.order, s.read, func(c candidate) row.Row { return c.row.Cells() })
		s.read = slices.CompactFunc(s.read, func(a, b candidate) bool { return a.row.SameKey(b.row) })
	}
	count, bytes = s.rows, s.bytes
	for _, c := range s.read {
		if c.passes {
			count, bytes = count+1, bytes+len(c.row.Cells())
		}
	}
	s.checkBudget(count, bytes)
	return count, bytes
}
