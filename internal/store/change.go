package store

import (
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Columns is a set of one table's columns. The zero Columns is empty.
type Columns struct {
	bits     uint64 // one for each column; those from sharedBit on have that together
	later    []int  // those columns, sorted
	computed []int  // which are in neither
}

const comparedBit = 63

var sharedBit = threshold.New("columns in a table", comparedBit-1, 0, 2, 4)

func bitOf(column int) uint64 { return 1 << min(column, sharedBit.Value()) }

// With returns a set that has some more columns.
func (s Columns) With(columns ...int) Columns {
	for _, column := range columns {
		if row.IsComputed(column) {
			s.computed = append(slices.Clip(s.computed), column)
		} else if s.bits |= bitOf(column); sharedBit.ExceededBy(column + 1) {
			at, _ := slices.BinarySearch(s.later, column)
			s.later = slices.Insert(slices.Clip(s.later), at, column)
		}
	}
	return s
}

// Union returns the columns of both sets.
func (s Columns) Union(other Columns) Columns {
	s.bits |= other.bits
	return s.With(other.later...).With(other.computed...)
}

// WithOrder is With for the columns of an order.
func (s Columns) WithOrder(order []row.Sort) Columns {
	for _, by := range order {
		s = s.With(by.Column)
	}
	return s
}

// Stored returns the set with the stored columns on which its computed ones depend, in their place.
func (s Columns) Stored(t *row.Table) Columns {
	for _, column := range s.computed {
		s = s.With(t.Computed(column).From...)
	}
	s.computed = nil
	return s
}

// Alters reports whether the change adds or removes its row, or alters one of some columns. Thousands of views may ask
// that, so the rows are compared only once. Any goroutine may call it.
func (c *Change) Alters(columns Columns) bool {
	if columns.computed != nil {
		columns = columns.Stored(c.Table)
	}
	if c.Old.Row == nil || c.New.Row == nil || c.detoured&columns.bits != 0 {
		return true
	}
	altered := atomic.LoadUint64(&c.altered)
	if altered == 0 {
		altered = 1 << comparedBit
		for column := range c.alteredColumns {
			altered |= bitOf(column)
		}
		atomic.StoreUint64(&c.altered, altered)
	}
	if altered &= columns.bits; altered != 1<<sharedBit.Value() {
		return altered != 0
	}
	for column := range c.alteredColumns {
		if _, found := slices.BinarySearch(columns.later, column); found {
			return true
		}
	}
	return false
}

// Prefetch starts to fetch the first cache lines of the change's rows.
func (c *Change) Prefetch(mostLines int) {
	for _, r := range [...]row.Row{c.New.Row, c.Old.Row} {
		if len(r) > 0 {
			mapped.Prefetch(&r[0], min(1+len(r)/mapped.CacheLine, mostLines))
		}
	}
}

// noteDetour comes before New is replaced by a later version of the same tick. A client may resume from a commit in between, so
// the piece of a family needs a new version even if its cells have changed back.
func (c *Change) noteDetour() {
	switch {
	case c.Old.Row == nil || c.Table.Families() == 0:
	case c.New.Row == nil:
		c.detoured = ^uint64(0)
	case c.New.Version != c.Old.Version:
		for column := range c.alteredColumns {
			c.detoured |= bitOf(column)
		}
	}
}

func (c *Change) alteredColumns(yield func(int) bool) {
	var was, is row.Cell
	for column, old, now := 0, c.Old.Row, c.New.Row; len(old) > 0 && len(now) > 0; column++ {
		was, old = old.Next()
		if is, now = now.Next(); !was.Same(is) && !yield(column) {
			return
		}
	}
}
