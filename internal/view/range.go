package view

import (
	"bytes"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// past, after a prefix of a sort key, sorts after every key that has the prefix.
const past = 0xff

// setRange sets r.low and r.high to the part of the index that a binding has to scan. It is exact for the path's
// prefix and bounds, but may start before the edge or the cursor. For a unique path, r.low is the key.
func (r *run) setRange(s *source, p *query.Path, binding []row.Cell) {
	r.low = r.low[:0]
	for i, term := range p.Prefix {
		r.low = appendColumn(r.low, p.Index, i, binding[term])
	}
	if p.Unique {
		return
	}
	prefix := len(r.low)
	r.high = append(r.high[:0], r.low...)
	first, last := p.Lower, p.Upper
	if (first != nil || last != nil) && p.Index.Order[len(p.Prefix)].Desc {
		first, last = last, first
	}
	if first != nil {
		r.low = appendColumn(r.low, p.Index, len(p.Prefix), first.Args(&r.values).Cell(0))
		if isStrict(first) {
			r.low = append(r.low, past)
		}
	}
	// No NULL is within a bound, and they are at the end of an ascending column and the start of a descending one.
	if first == nil && last != nil && p.Index.Order[len(p.Prefix)].Desc {
		r.low = append(appendColumn(r.low, p.Index, len(p.Prefix), nil), past)
	}
	switch {
	case last != nil:
		r.high = appendColumn(r.high, p.Index, len(p.Prefix), last.Args(&r.values).Cell(0))
		if !isStrict(last) {
			r.high = append(r.high, past)
		}
	case first != nil && !p.Index.Order[len(p.Prefix)].Desc:
		r.high = appendColumn(r.high, p.Index, len(p.Prefix), nil)
	default:
		r.high = append(r.high, past)
	}
	if s.after != nil || s.op.Cursor != nil {
		r.seek(s, p, binding, prefix)
	}
}

func isStrict(c *query.Cond) bool { return c.Op == query.Less || c.Op == query.Greater }

func appendColumn(dst []byte, index *row.Index, place int, c row.Cell) []byte {
	s := index.Order[place]
	return index.Table.Type(s.Column).AppendSortKey(dst, c, s.Desc)
}

// seek narrows the range to what follows the window's edge, or else its cursor, as far as the index can tell.
func (r *run) seek(s *source, p *query.Path, binding []row.Cell, prefix int) {
	order, cursor := s.op.Order, row.Row(nil)
	if s.after == nil {
		order, cursor = s.op.Cursor.Order, s.op.Cursor.Args(&r.values)
	}
	key := append(make([]byte, 0, 64), r.low[:prefix]...)
	place, matched := len(p.Prefix), 0
	for i, sort := range order[:min(len(order), p.Sorted)] {
		if sort != s.op.Order[i] { // the cursor is of a ranking
			break
		}
		var c row.Cell
		if s.after != nil {
			c = s.after.Cell(sort.Column)
		} else {
			c, cursor = cursor.Next()
		}
		if fixed, ok := boundTo(p, binding, sort.Column); !ok {
			key, place = appendColumn(key, p.Index, place, c), place+1
		} else if !s.op.Table.Type(sort.Column).Equal(fixed, c) {
			break
		}
		matched++
	}
	// Rows that share the key are skipped only if they tie in every column.
	if skipTies := matched == len(order); skipTies != p.Reverse {
		key = append(key, past)
	}
	if p.Reverse && bytes.Compare(key, r.high) < 0 {
		r.high = append(r.high[:0], key...)
	} else if !p.Reverse && bytes.Compare(key, r.low) > 0 {
		r.low = append(r.low[:0], key...)
	}
}

func boundTo(p *query.Path, binding []row.Cell, column int) (row.Cell, bool) {
	for _, term := range p.Prefix {
		if p.Terms[term].Column == column {
			return binding[term], true
		}
	}
	return nil, false
}
