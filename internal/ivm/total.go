package ivm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// totals is the state of one aggregate operator in one view.
type totals struct {
	byWindow      map[uint32]*total // by window.id; none between passes if the node rests
	bytes, groups int               // the sums of their sizes, and of their groups
	mentions      map[string]bool   // in a common view: the tokens that the aggregate has noted
	admitted      admitted          // of sums
}

// resize brings the sum up to date with one of the totals.
func (ts *totals) resize(t *total) {
	size := t.size()
	ts.bytes, t.bytes = ts.bytes+size-t.bytes, size
	ts.groups, t.counted = ts.groups+len(t.groups)-t.counted, len(t.groups)
}

// eachRow visits the rows that the groups show, in any order.
func (ts *totals) eachRow(visit func(*rows.Row)) {
	if ts == nil {
		return
	}
	for _, t := range ts.byWindow {
		visit(&t.whole.shown)
		for _, g := range t.groups {
			visit(&g.shown)
		}
	}
}

// total is what an aggregate keeps for one window.
//
// Invariant: between passes, its groups add up exactly the window's rows that pass the node's condition, unless atLeast is
// set. Then they add up some of those rows, and no fewer than the cap.
type total struct {
	// whole is the one group of an aggregate without grouping columns. With such columns it stays empty.
	whole  group
	groups map[string]*group
	// keys has those of the rows that are counted, if the node keepsKeys.
	keys    *keySet
	atLeast bool
	of      row.Row // the row.AggregateOf of its rows, if the node rests

	extremes int      // how many values each group of a min or a max keeps
	touched  []*group // by this pass
	// The groups that this pass has begun for the aggregate, and the bytes of their keys. They count towards the budget.
	filling, fillingBytes int
	bytes, counted        int // its size and its groups, as the totals have them
	groupBytes            int // the sum of its groups' sizes
}

// A min or a max keeps only the values nearest to its answer, and its window is read again when all of those have gone.
// It then keeps a share of the rows, so that over time a change costs at most rowsPerExtreme reads, whatever their number.
const (
	fewestExtremes = 32
	rowsPerExtreme = 256
)

// group is the rows of a window that are equal in the grouping columns.
type group struct {
	key          string // row.AggregateGroup
	rows, values int    // see row.AggregateRows and row.AggregateValues
	sum          *row.Sum
	// extremes has the best values, in the order of query.Aggregate.Rank. No value that it lacks ranks before its last.
	extremes     []extreme
	extremeBytes int  // of their values
	clipped      bool // it may lack some

	touched bool
	shown   rows.Row
}

type extreme struct {
	value row.Cell
	rows  int
}

func (t *total) addGroup(key []byte) *group {
	if t.groups == nil {
		t.groups = map[string]*group{}
	}
	g := &group{key: string(key)}
	t.groups[g.key] = g
	t.groupBytes += g.size()
	return g
}

func (t *total) touch(g *group) {
	if !g.touched {
		g.touched, t.touched = true, append(t.touched, g)
	}
}

// all returns every group, in an order that does not depend on Go's hashing.
func (t *total) all() []*group {
	all := []*group{&t.whole}
	for _, g := range t.groups {
		all = append(all, g)
	}
	slices.SortFunc(all, func(a, b *group) int { return cmp.Compare(a.key, b.key) })
	return all
}

func (t *total) rows() (n int) {
	for _, g := range t.groups {
		n += g.rows
	}
	return n + t.whole.rows
}

// empty takes every row out. Each group keeps the row that it shows, so that one which ends up the same sends nothing.
func (t *total) empty() {
	for _, g := range t.all() {
		t.touch(g)
		t.groupBytes -= g.size()
		*g = group{key: g.key, shown: g.shown, touched: true}
		t.groupBytes += g.size()
	}
	if t.keys != nil {
		t.keys = new(keySet)
	}
}

// isShort reports whether so many rows have left that the total no longer gives the answer.
func (t *total) isShort(q *query.Query) bool {
	return t.atLeast && t.whole.rows < q.Limit ||
		slices.ContainsFunc(t.touched, func(g *group) bool { return g.clipped && g.values > 0 && len(g.extremes) == 0 })
}

// size estimates the total's memory, apart from the rows that it shows.
func (t *total) size() int {
	const perKey = 48
	size := slab.SizeOf[total](1) + len(t.groups)*(perKey+slab.SizeOf[group](1)) + t.groupBytes + bytesOf(t.touched)
	if t.keys != nil {
		size += t.keys.size()
	}
	return size
}

// size estimates the memory that the group points to, apart from the row that it shows.
func (g *group) size() int {
	size := len(g.key) + bytesOf(g.extremes) + g.extremeBytes
	if g.sum != nil {
		size += slab.SizeOf[row.Sum](1) + g.sum.Digits()
	}
	return size
}

// terms is what one row or one subtotal adds to a group.
type terms struct {
	rows, values int
	value        row.Cell // of the row, or the answer of the subtotal; nil if it has no values
	kind         row.Kind // as which that is added to a sum
}

// add puts terms in the group, or takes them out if sign is -1. It returns the work beyond that of reading them.
func (g *group) add(q *query.Query, more terms, sign, mostExtremes int) (work int) {
	if g.rows += sign * more.rows; more.value == nil {
		return 0
	}
	if g.values += sign * more.values; q.Aggregate.Function == query.Min || q.Aggregate.Function == query.Max {
		g.addExtreme(q, more.value, sign, mostExtremes)
		return len(more.value) / bytesPerWork
	}
	if g.sum == nil {
		g.sum = new(row.Sum)
	}
	g.sum.Add(more.kind, more.value, sign)
	return len(more.value) / digitsPerWork
}

// digitsPerWork prices adding a numeric to a sum, and printing a sum.
const digitsPerWork = 32

func (g *group) addExtreme(q *query.Query, value row.Cell, sign, most int) {
	rank := func(e extreme, value row.Cell) int { return q.Aggregate.Rank(q.Table, e.value, value) }
	if g.values == 0 {
		g.extremes, g.extremeBytes, g.clipped = nil, 0, false
		return
	}
	if n := len(g.extremes); (g.clipped || n >= most) && (n == 0 || rank(g.extremes[n-1], value) < 0) {
		g.clipped = true
		return
	}
	i, found := slices.BinarySearchFunc(g.extremes, value, rank)
	if !found {
		g.extremes = slices.Insert(g.extremes, i, extreme{value: bytes.Clone(value)})
		g.extremeBytes += len(value)
	}
	if g.extremes[i].rows += sign; g.extremes[i].rows == 0 {
		g.dropExtremes(i, i+1)
	} else if len(g.extremes) > most {
		g.dropExtremes(most, len(g.extremes))
		g.clipped = true
	}
}

func (g *group) dropExtremes(from, to int) {
	for _, e := range g.extremes[from:to] {
		g.extremeBytes -= len(e.value)
	}
	g.extremes = slices.Delete(g.extremes, from, to)
}

// appendValues adds the cells that follow row.AggregateGroup to the group's row.
func (g *group) appendValues(dst row.Row, q *query.Query) row.Row {
	count := g.rows
	if q.Limit != query.NoLimit {
		count = min(count, q.Limit)
	}
	var value row.Cell
	switch {
	case g.values == 0:
	case g.sum != nil:
		value = g.sum.Scaled()
	default:
		value = g.extremes[0].value
	}
	var room [8]byte
	dst = dst.Append(row.AppendInt(room[:0], int64(count)))
	return dst.Append(row.AppendInt(room[:0], int64(g.values))).Append(value)
}
