package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Most lookups are those of relations and subqueries, such as "the person with this id", and read a row or two. They have
// nothing to choose and nothing to merge, so they need neither a planner nor a merger.

// directScan returns the one of a source's own scans that no other path could beat, if it has one range, and that in order.
func directScan(c *Cover, scans []*scan) *scan {
	source := c.source
	alone := len(source.Covers) == 1 && len(scans) == 1 && !slices.ContainsFunc(c.Tests, isSearch)
	for _, s := range scans {
		hasOneRange := s.narrowing == nil && !slices.ContainsFunc(s.prefix, func(t Term) bool { return !t.Single() })
		wastesNothing := len(s.checked)+len(source.Rest) == 0 && s.joined
		if hasOneRange && s.index.Only == nil && (source.Order == nil || s.complete) && (alone || s.unique || wastesNothing) {
			return s
		}
	}
	return nil
}

// readDirectly is Each by such a scan, for a request without After.
func (r *Reader) readDirectly(q *Request, s *scan, accept func(store.Stored) bool) Outcome {
	began, outcome, tally := r.Work, Exhausted, Tally{scan: s}
	defer func() { r.report(q, []leg{{scan: s}}, 1, r.Work-began, tally) }() // also if the pass is abandoned
	offer := func(found store.Stored) {
		if r.passes(s, q.Parent, found.Row) && accept(found) {
			if tally.Accepted++; tally.Accepted == q.Want {
				outcome = Satisfied
			}
		}
	}
	if s.noteUse(); q.Begins != nil {
		q.Begins(false)
	}
	r.Spend(seekWork - count(!s.unique))
	key := s.appendPrefix(r.key[:0], r.Args, q.Parent)
	if r.key = append(key, pastAll); s.unique {
		found, ok := r.Store.Get(s.index.Table, key)
		if tally.Read++; ok {
			offer(found)
		}
	} else {
		cursor := r.Store.Scan(s.index, key, r.key, s.reverse)
		defer cursor.Close()
		for ; outcome == Exhausted; tally.Read++ {
			r.Spend(1)
			found, ok := cursor.Next()
			if !ok {
				break
			}
			offer(found)
		}
	}
	return outcome
}

// appendPrefix adds to a key the values of a direct scan's prefix.
func (s *scan) appendPrefix(key []byte, args *row.Split, parent row.Row) []byte {
	for i := range s.prefix {
		key = s.index.Order[i].AppendKey(key, s.index.Table, s.prefix[i].Value(args, parent))
	}
	return key
}

// Expect says that a source is about to be read from its start for each of some parents, as store.Expect does.
func (r *Reader) Expect(source *Source, parents []row.Row) {
	if len(parents) < 2 {
		return
	}
	s := r.scansOf(source.Covers[0]).direct
	if s == nil {
		return
	}
	var room [store.ExpectedAtOnce]store.Range
	ranges, keys := room[:0], r.key[:0]
	for _, parent := range parents {
		if start := len(keys); len(parent) <= longRow && source.mayJoin(parent) {
			keys = append(s.appendPrefix(keys, r.Args, parent), pastAll)
			if ranges = append(ranges, store.Range{Low: keys[start : len(keys)-1]}); !s.unique {
				ranges[len(ranges)-1].High = keys[start:]
			}
		}
	}
	r.key = keys
	store.Expect(r.Store, s.index, ranges, s.reverse)
}
