// Package tally owns the arithmetic of a view's aggregates: running totals by group, the first few groups, the keys of the rows that those
// have counted, and the classes by which subtotals are kept apart.
//
// It promises that taking out what was put in leaves a total as it was, at a cost that does not depend on how many rows it has.
// It reads nothing from the copy. Its values belong to a view, and so to one goroutine at a time.
package tally

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// Total is what an aggregate keeps for one window.
//
// Invariant: between passes, its groups add up exactly the window's rows that pass the node's condition, unless AtLeast is
// set. Then they add up some of those rows, and no fewer than the cap.
type Total struct {
	// Whole is the one group of an aggregate without grouping columns. With such columns it stays empty.
	Whole  Group
	groups map[string]*Group
	// Keys, unless it is nil, has those of the rows that are counted.
	Keys    *Keys
	AtLeast bool
	Of      row.Row // the row.AggregateOf of its rows, for an owner that needs it

	Extremes int      // how many values each group of a min or a max keeps
	Touched  []*Group // since they were last settled
	// The groups that this pass has begun for the aggregate, and the bytes of their keys. They count towards the budget.
	Filling, FillingBytes int
	sized                 Sizes // what its owner's Sizes have of it
	groupBytes            int   // the sum of its groups' sizes

	board     *board // if its groups are ranked
	rankBytes int
}

// Sizes adds up the memory and the groups of some totals.
type Sizes struct{ Bytes, Groups int }

// Resize brings the sums up to date with one of the totals.
func (s *Sizes) Resize(t *Total) {
	s.Drop(t)
	t.sized = Sizes{t.size(), len(t.groups)}
	s.Bytes, s.Groups = s.Bytes+t.sized.Bytes, s.Groups+t.sized.Groups
}

// Drop takes a total out of the sums.
func (s *Sizes) Drop(t *Total) {
	s.Bytes, s.Groups, t.sized = s.Bytes-t.sized.Bytes, s.Groups-t.sized.Groups, Sizes{}
}

// A min or a max keeps only the values nearest to its answer, and its window is read again when all of those have gone.
// It then keeps a share of the rows, so that over time a change costs at most RowsPerExtreme reads, whatever their number.
const (
	FewestExtremes = 32
	RowsPerExtreme = 256
)

// Group is the rows of a window that are equal in the grouping columns.
type Group struct {
	Key          string // row.AggregateGroup
	Rows, values int    // see row.AggregateRows and row.AggregateValues
	sum          *row.Sum
	// extremes has the best values, in the order of query.Aggregate.Rank. No value that it lacks ranks before its last.
	extremes     []extreme
	extremeBytes int  // of their values
	clipped      bool // it may lack some

	touched bool
	seat    *seat
	Shown   rows.Row // is for the owner to set
}

type extreme struct {
	value row.Cell
	rows  int
}

// Group returns one of its groups, or nil.
func (t *Total) Group(key []byte) *Group { return t.groups[string(key)] }

// GroupBytes returns about how much memory its groups point to.
func (t *Total) GroupBytes() int { return t.groupBytes }

// AddGroup begins an empty group.
func (t *Total) AddGroup(key []byte) *Group {
	if t.groups == nil {
		t.groups = map[string]*Group{}
	}
	g := &Group{Key: string(key)}
	t.groups[g.Key] = g
	t.groupBytes += g.size()
	return g
}

func (t *Total) touch(g *Group) {
	if !g.touched {
		g.touched, t.Touched = true, append(t.Touched, g)
	}
}

// Add puts terms in a group, or takes them out if sign is -1. It returns the work beyond that of reading them.
func (t *Total) Add(q *query.Query, g *Group, more Terms, sign int) (work int) {
	t.touch(g)
	return t.Restore(q, g, more, sign)
}

// Restore is Add for terms that the group already shows, and so leaves it untouched.
func (t *Total) Restore(q *query.Query, g *Group, more Terms, sign int) (work int) {
	before := g.size()
	work = g.add(q, more, sign, t.Extremes)
	t.groupBytes += g.size() - before
	return work
}

// Settle visits the touched groups in the order in which they were. It drops the empty ones.
// Visit may be nil.
func (t *Total) Settle(visit func(*Group)) {
	for _, g := range t.Touched {
		if g.touched = false; invariants.Enabled && g.Rows < 0 {
			panic("tally: a row has been taken out of a group that it was not in")
		} else if g.Rows <= 0 && g != &t.Whole {
			delete(t.groups, g.Key)
			t.groupBytes -= g.size()
		}
		if visit != nil {
			visit(g)
		}
	}
	t.Touched, t.Filling, t.FillingBytes = nil, 0, 0
}

// EachShown visits the rows that the groups show, in any order.
func (t *Total) EachShown(visit func(*rows.Row)) {
	visit(&t.Whole.Shown)
	for _, g := range t.groups {
		visit(&g.Shown)
	}
}

// Check panics if the total has miscounted its keys or its memory.
func (t *Total) Check() {
	groupBytes := 0
	for _, g := range t.All() {
		groupBytes += g.size()
	}
	if groupBytes != t.groupBytes || t.Keys != nil && t.Keys.count != t.Rows() {
		panic(fmt.Sprintf("tally: a total has other keys than rows, or its groups take %d bytes and not %d", groupBytes, t.groupBytes))
	}
}

// All returns every group, in an order that does not depend on Go's hashing.
func (t *Total) All() []*Group {
	all := []*Group{&t.Whole}
	for _, g := range t.groups {
		all = append(all, g)
	}
	slices.SortFunc(all, func(a, b *Group) int { return cmp.Compare(a.Key, b.Key) })
	return all
}

// Rows returns how many it has counted.
func (t *Total) Rows() (n int) {
	for _, g := range t.groups {
		n += g.Rows
	}
	return n + t.Whole.Rows
}

// Empty takes every row out. Each group keeps the row that it shows, so that one which ends up the same sends nothing.
func (t *Total) Empty() {
	for _, g := range t.All() {
		t.touch(g)
		t.groupBytes -= g.size()
		*g = Group{Key: g.Key, Shown: g.Shown, touched: true, seat: g.seat}
		t.groupBytes += g.size()
	}
	if t.Keys != nil {
		t.Keys = new(Keys)
	}
}

// IsShort reports whether so many rows have left that the total no longer gives the answer.
func (t *Total) IsShort(q *query.Query) bool {
	return t.AtLeast && t.Whole.Rows < q.Limit ||
		slices.ContainsFunc(t.Touched, func(g *Group) bool { return g.clipped && g.values > 0 && len(g.extremes) == 0 })
}

// size estimates the total's memory, apart from the rows that it shows.
func (t *Total) size() int {
	const perKey = 48
	size := slab.SizeOf[Total](1) + len(t.groups)*(perKey+slab.SizeOf[Group](1)) + t.groupBytes + t.rankBytes + slab.SizeOf[*Group](len(t.Touched))
	if t.Keys != nil {
		size += t.Keys.size()
	}
	return size
}

// size estimates the memory that the group points to, apart from the row that it shows.
func (g *Group) size() int {
	size := len(g.Key) + slab.SizeOf[extreme](len(g.extremes)) + g.extremeBytes
	if g.sum != nil {
		size += slab.SizeOf[row.Sum](1) + g.sum.Size()
	}
	return size
}

// Terms is what one row or one subtotal adds to a group.
type Terms struct {
	Rows, Values int
	Value        row.Cell // of the row, or the answer of the subtotal; nil if it has no values
	Kind         row.Kind // as which that is added to a sum
}

func (g *Group) add(q *query.Query, more Terms, sign, mostExtremes int) (work int) {
	if g.Rows += sign * more.Rows; more.Value == nil {
		return 0
	}
	if g.values += sign * more.Values; q.Aggregate.Function == query.Min || q.Aggregate.Function == query.Max {
		g.addExtreme(q, more.Value, sign, mostExtremes)
		return len(more.Value) / bytesPerWork
	}
	if g.sum == nil {
		g.sum = new(row.Sum)
	}
	g.sum.Add(more.Kind, more.Value, sign)
	return convertWork(len(more.Value)) + g.sum.Parts()/partsPerWork
}

// So many parts of a sum are sized, and so many bytes of a value copied, in the time that reading a row takes.
const partsPerWork, bytesPerWork = 64, 512

// convertWork is the work of reading or printing a number. That grows faster than its digits do.
func convertWork(digits int) int {
	const digitsPerWork, doublesAt = 32, 16384
	return digits / digitsPerWork * (1 + digits/doublesAt)
}

// PrintWork returns the work of AppendValues, beyond that of reading a row.
func (g *Group) PrintWork() int {
	if g.sum == nil {
		return 0
	}
	digits := g.sum.Digits()
	return convertWork(digits) + g.sum.Parts()*digits/(4*bytesPerWork)
}

// ResultWork is the same for Result. An average is printed, read, divided and printed again.
func (g *Group) ResultWork(q *query.Query) int {
	if q.Aggregate.Function == query.Avg {
		return 4 + 3*g.PrintWork()
	}
	return g.PrintWork()
}

func (g *Group) addExtreme(q *query.Query, value row.Cell, sign, most int) {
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

func (g *Group) dropExtremes(from, to int) {
	for _, e := range g.extremes[from:to] {
		g.extremeBytes -= len(e.value)
	}
	g.extremes = slices.Delete(g.extremes, from, to)
}

// Result returns the value that an answer shows for the group.
func (g *Group) Result(q *query.Query) row.Cell {
	var best row.Cell
	if len(g.extremes) > 0 {
		best = g.extremes[0].value
	}
	return q.Result(int64(g.Rows), int64(g.values), g.sum, best)
}

// AppendValues adds the cells that follow row.AggregateGroup to the group's row.
func (g *Group) AppendValues(dst row.Row, q *query.Query) row.Row {
	count := g.Rows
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
