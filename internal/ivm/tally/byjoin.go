package tally

import (
	"maps"
	"slices"
)

// ByJoin is the totals by which a list is ranked, one for each join value. The zero ByJoin has none.
//
// The next page of that list needs the same totals, so they can be lent. They then never change again: their owner goes on with
// copies, and so does whoever borrows.
type ByJoin struct {
	totals map[string]*Total
	lent   bool
}

// Len returns how many totals there are.
func (b *ByJoin) Len() int { return len(b.totals) }

// Get returns a total, or nil. It may be changed only if Own has been called since the last Lend.
func (b *ByJoin) Get(key []byte) *Total { return b.totals[string(key)] }

// Add takes a total for a further join value, and counts its key.
func (b *ByJoin) Add(key []byte, t *Total, in *Sizes) {
	const perKey = 48
	if b.totals == nil {
		b.totals = map[string]*Total{}
	}
	b.totals[string(key)], in.Bytes = t, in.Bytes+perKey+len(key)
}

// Loan is some totals as they were at one tick. Any goroutine may read it. The zero Loan has none.
type Loan struct{ totals map[string]*Total }

// Lend takes constant time. All totals must be settled.
func (b *ByJoin) Lend() Loan {
	b.lent = true
	return Loan{b.totals}
}

// Own ends a loan's hold on the totals, and returns how many it had to copy for that.
func (b *ByJoin) Own() (copied int) {
	if !b.lent {
		return 0
	}
	b.totals, b.lent = maps.Clone(b.totals), false
	for key, t := range b.totals {
		b.totals[key] = t.clone()
	}
	return len(b.totals)
}

// Copy returns a total for a new owner, or nil if the loan does not have it current.
func (l Loan) Copy(key []byte) *Total {
	t := l.totals[string(key)]
	if t == nil || t.AtLeast {
		return nil
	}
	t = t.clone()
	t.sized = Sizes{}
	return t
}

// clone is for a total without groups or keys.
func (t *Total) clone() *Total {
	out := *t
	if out.Whole.extremes = slices.Clone(t.Whole.extremes); t.Whole.sum != nil {
		out.Whole.sum = t.Whole.sum.Clone()
	}
	return &out
}
