package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// refill reads the rows after a window's last entry, until it has its limit and its spare rows. They become candidates.
func (s *stage) refill(w *settling) {
	n, limit, passing, began := s.node, s.limit(), w.passing, s.Work
	w.from = len(s.read)
	q := access.Request{Source: n.Source, Parent: w.parent.Cells(), Want: limit, Tally: &s.tally}
	if limit != access.All {
		q.Want = limit + s.spare() - passing
	}
	if from, to := s.span(w.window); from < to {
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
		} else if unordered && len(s.read)-w.from >= sortAt {
			kept := s.checkRead(s.read[w.from:])
			s.read, sortAt = s.read[:w.from+len(kept)], len(kept)+len(kept)/2+64
		}
		return v.passes
	})
	if w.to, w.complete = len(s.read), outcome == access.Exhausted; n.earns {
		s.earn(w.window, s.Work-began)
	}
}

// enter makes entries of a window's candidates, at its end. It returns how many.
func (s *stage) enter(w *window, end int, read []candidate) int {
	if s.node.Source.Order == nil {
		read, s.rows, s.bytes = s.sortRead(read)
	}
	s.insert(s.node, end, len(read))
	for i, c := range read {
		s.set(w, end+i, c)
	}
	return len(read)
}

// addRead takes a row that refill has found, and returns the size of its entry. Small rows are copied a few at a time, so
// that the waits for memory overlap.
func (s *stage) addRead(found store.Stored, v verdict) (size int) {
	q := s.node.Query
	if q.Families != 0 || len(found.Row) >= bytesPerWork {
		s.keepRead()
		s.read = append(s.read, candidate{s.entryOf(found), v})
		return len(s.read[len(s.read)-1].row.Cells())
	}
	s.read = append(s.read, candidate{verdict: v})
	if s.unkept.Add(q.Table, found.Row, found.Version); s.unkept.Len() == rows.InternedAtOnce {
		s.keepRead()
	}
	return len(found.Row)
}

// keepRead gives every candidate its row.
func (s *stage) keepRead() {
	if last := s.read[len(s.read)-s.unkept.Len():]; len(last) > 0 {
		s.env.Rows.InternAll(&s.unkept, func(i int, r rows.Row) { last[i].row = s.retained.take(r) })
	}
}

// checkRead checks the budget partway through a window that has no order. It returns the candidates, without their repeats if
// those are many. Rows are told apart by their keys, which costs a small part of sorting them.
func (s *stage) checkRead(read []candidate) (kept []candidate) {
	s.keepRead()
	all := make([]rows.Member, len(read))
	for i, c := range read {
		all[i] = rows.Member{Row: c.row, Count: int32(i)}
	}
	rows.SortBlindly(all)
	all = slices.CompactFunc(all, func(a, b rows.Member) bool { return a.SameKey(b.Row) })
	count, bytes := s.rows, s.bytes
	for _, m := range all {
		if read[m.Count].passes {
			count, bytes = count+1, bytes+len(m.Cells())
		}
	}
	if s.checkBudget(count, bytes); len(all) < len(read)/4*3 {
		read, _, _ = s.sortRead(read)
	}
	s.Spend(len(read) / 16)
	return read
}

// sortRead puts a window's candidates in order, each once. It checks the budget, and returns how many rows and bytes the
// list has read with them.
func (s *stage) sortRead(read []candidate) (kept []candidate, count, bytes int) {
	if n := s.node; len(read) > 1 {
		access.Sort(&s.Reader, n.Query.Table, n.order, read, func(c candidate) row.Row { return c.row.Cells() })
		read = slices.CompactFunc(read, func(a, b candidate) bool { return a.row.SameKey(b.row) })
	}
	count, bytes = s.rows, s.bytes
	for _, c := range read {
		if c.passes {
			count, bytes = count+1, bytes+len(c.row.Cells())
		}
	}
	s.checkBudget(count, bytes)
	return read, count, bytes
}
