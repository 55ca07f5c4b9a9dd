package view

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A search under a guard has to look up the rule of every row before it may test it. Most rows are readable and fail,
// and an entry with its windows for each would cost several times the lookup. So the rule is first probed in the copy,
// which leaves nothing behind. A probe that is not sure decides nothing: the row becomes an entry, and is judged.

// probeRows is the most rows that a probe looks at for one subquery.
const probeRows = 4

// probe is the latest lookup for one operator, and its buffers. A probe is made in the middle of other scans.
type probe struct {
	parent row.Row // its cells in the join
	known  bool
	answer bool

	key   []byte
	found row.Split
}

// sure reports whether a probe shows a row to meet its operator's guard, for every user of the view.
func (r *run) sure(op *query.Operator, candidate *row.Split) bool {
	if op.Guard == nil {
		return true
	}
	if len(r.probes) == 0 {
		r.probes = slices.Grow(r.probes, len(r.plan.Operators))[:len(r.plan.Operators)]
		for i := range r.probes {
			r.probes[i].known = false
		}
	}
	return r.surely(true, op.Guard, op, candidate) && r.err == nil
}

func (r *run) surely(want bool, c *query.Cond, op *query.Operator, candidate *row.Split) bool {
	switch c.Op {
	case query.And, query.Or:
		oneIsEnough := want == (c.Op == query.Or)
		for _, part := range c.Parts {
			if r.surely(want, part, op, candidate) == oneIsEnough {
				return oneIsEnough
			}
		}
		return !oneIsEnough
	case query.IsUser, query.NotUser:
		return false
	case query.Exists, query.NotExists:
		return r.surelyFinds(want == (c.Op == query.Exists), op.Children[c.Child()], candidate)
	}
	return r.test(op, c, candidate) == want
}

// surelyFinds reports whether a subquery is sure to have a row, or to have none. A plan asks each only one of those.
func (r *run) surelyFinds(want bool, op *query.Operator, parent *row.Split) bool {
	if want && op.Own != nil {
		return false
	}
	p := &r.probes[op.ID]
	p.key = p.key[:0]
	for _, j := range op.On {
		p.key = row.Row(p.key).Append(parent.Cell(j.Parent))
	}
	if !p.known || !bytes.Equal(p.key, p.parent) {
		p.parent = append(p.parent[:0], p.key...)
		p.known, p.answer = true, r.lookUp(want, op, parent, p)
	}
	return p.answer
}

func (r *run) lookUp(want bool, op *query.Operator, parent *row.Split, p *probe) bool {
	path := op.Paths[0]
	p.key = p.key[:0]
	for i, place := range path.Prefix {
		var c row.Cell
		switch t := path.Terms[place]; t.From {
		case query.FromParent:
			c = parent.Cell(t.Other)
		case query.FromValue:
			c = t.Cond.Args(&r.values).Cell(0)
		case query.FromList:
			return false
		}
		p.key = appendColumn(p.key, path.Index, i, c)
	}
	// decides reports whether a row is the witness that is wanted, or may be one that is not.
	decides := func(found row.Row) bool {
		p.found.Reset(found)
		return joins(op, op.On, parent.Row, &p.found) && r.testAll(op, op.Filter, &p.found) &&
			(op.Where == nil || r.surely(want, op.Where, op, &p.found) == want)
	}
	r.spend(op, 1)
	if path.Unique {
		found, ok := r.reader.Get(op.Table, p.key)
		return (ok && decides(found.Row)) == want
	}
	low := len(p.key)
	p.key = append(append(p.key, p.key...), past)
	cursor := r.reader.Scan(path.Index, p.key[:low], p.key[low:], false)
	defer cursor.Close()
	for range probeRows {
		found, ok := cursor.Next()
		if !ok || r.spend(op, 1) && decides(found.Row) {
			return ok == want
		}
	}
	return false
}
