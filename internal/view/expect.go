package view

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Each child's window costs a seek in the copy, which is a chain of cache misses. So the reader is told of the seeks for
// several rows at once, and their misses overlap.
const (
	expectedRows  = 16
	leastExpected = 3
)

// expect tells the reader where the windows of some operators will start for a parent.
func (r *run) expect(parent row.Row, children []*query.Operator) {
	for _, child := range children {
		if len(child.Paths) != 1 || child.Paths[0].Driver != nil || len(child.Paths[0].Prefix) == 0 {
			continue
		}
		p := child.Paths[0]
		if r.cells = r.cells[:0]; slices.ContainsFunc(p.Terms, isList) || r.bind(p, parent, nil) == 0 {
			continue
		}
		r.low = r.low[:0]
		for i, term := range p.Prefix {
			r.low = appendColumn(r.low, p.Index, i, r.cells[term])
		}
		if p.Reverse && !p.Unique {
			r.low = append(r.low, past)
		}
		r.reader.Expect(p.Index, r.low, p.Unique)
	}
}

func isList(t query.Term) bool { return t.From == query.FromList }

// nextExpecting is next for a window that will take at least some more rows, and judge them by their subqueries.
func (r *run) nextExpecting(s *source, least int) (store.Stored, bool) {
	if len(s.ahead) == 0 && (least < leastExpected || s.op.FirstRelated == 0 || s.op.Own != nil) {
		return r.next(s)
	}
	if len(s.ahead) == 0 {
		for s.ahead = s.buffer[:0]; len(s.ahead) < min(least, expectedRows); {
			found, ok := r.next(s)
			if !ok {
				break
			}
			s.ahead = append(s.ahead, found)
			r.expect(found.Row, s.op.Children[:s.op.FirstRelated])
		}
	}
	if len(s.ahead) == 0 || r.err != nil {
		return store.Stored{}, false
	}
	found := s.ahead[0]
	s.ahead = s.ahead[1:]
	return found, true
}

// expectRelated looks at some entries that are about to be shown, and returns the one after them.
func (r *run) expectRelated(e entryID, op *query.Operator, most int) entryID {
	for n := min(most, expectedRows); e != 0 && n > 0; e = r.entries[e].next {
		if f := r.entries[e].flags; f.has(passes) {
			if n--; !f.has(shown) {
				r.expect(r.row(e), op.Children[op.FirstRelated:])
			}
		}
	}
	return e
}
