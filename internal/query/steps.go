package query

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Steps meters tests, computed cells and comparisons. One of those can take a second, such as a long pattern that
// nearly matches everywhere in a long text, so its caller must be able to pause it or give it up. A step is the time of
// comparing one value of a list.
type Steps struct {
	Left int
	// Refill, if set, is called when none is left. It must add some, or panic.
	Refill func()
	// Lists, if set, makes a long list cheap to search for many rows.
	Lists *Lists
}

// take reports whether the test may go on.
func (s *Steps) take(n int) bool {
	s.Left -= n
	return s.Left > 0 || s.refill()
}

func (s *Steps) refill() bool {
	if s.Refill != nil {
		s.Refill()
	}
	return s.Left > 0
}

// Cell is Table.Cell, and pays for a computed one.
func (s *Steps) Cell(t *row.Table, r row.Row, column int) row.Cell {
	if row.IsComputed(column) {
		s.PayFor(t, r, column)
	}
	return t.Cell(r, column)
}

// PayFor takes the steps of computing a row's cell.
func (s *Steps) PayFor(t *row.Table, r row.Row, column int) {
	c := t.Computed(column)
	steps := c.Steps
	for _, from := range c.From {
		if t.Type(from).Kind == row.JSON {
			steps += len(r.Cell(from)) / jsonBytesPerStep
		}
	}
	s.take(steps)
}

// Compare is Table.Compare, and pays for that. Its result is right even if no step is left.
func (s *Steps) Compare(t *row.Table, order []row.Sort, a, b row.Row) int {
	const shortCells = 64
	s.take(1)
	for _, by := range order {
		var x, y row.Cell
		if row.IsComputed(by.Column) {
			x, y = s.Cell(t, a, by.Column), s.Cell(t, b, by.Column)
		} else {
			x, y = a.Cell(by.Column), b.Cell(by.Column)
		}
		if len(x)+len(y) > shortCells {
			s.take(t.Type(by.Column).CompareCost(x, y))
		}
		if c := by.Compare(t, x, y); c != 0 {
			return c
		}
	}
	return 0
}

// Lists has sorted copies of the long lists that tests have searched often. It knows a list by its address, so those
// must not change.
type Lists []sortedList

type sortedList struct {
	of       row.Row
	as       *row.Type
	searches int
	values   []row.Cell // nil until sorting them has paid off
}

// A list of more bytes is worth sorting, once it has been searched from end to end so many times.
var (
	shortList          = threshold.New("bytes in a list to search", 256, 0, 4)
	searchesBeforeSort = threshold.New("searches of a list before it is sorted", 16, 0, 1)
)

// Forget lets go of all the lists.
func (ls *Lists) Forget() { *ls = slices.Delete(*ls, 0, len(*ls)) }

// sorted returns nil if the list is still to be searched value by value.
func (ls *Lists) sorted(t *row.Type, list row.Row, steps *Steps) []row.Cell {
	i := slices.IndexFunc(*ls, func(l sortedList) bool {
		return &l.of[0] == &list[0] && len(l.of) == len(list) && l.as == t
	})
	if i < 0 && len(*ls) >= MaxTests {
		ls.Forget() // they are of many queries
	}
	if i < 0 {
		i, *ls = len(*ls), append(*ls, sortedList{of: list, as: t})
	}
	l := &(*ls)[i]
	if l.searches++; l.values == nil && searchesBeforeSort.ExceededBy(l.searches) {
		l.values = slices.DeleteFunc(slices.Collect(list.All()), func(c row.Cell) bool { return c == nil })
		slices.SortFunc(l.values, steps.anyOrder(t))
	}
	return l.values
}

// anyOrder returns the cheapest order in which equal values of a type tie.
func (s *Steps) anyOrder(t *row.Type) func(a, b row.Cell) int {
	const stepsPerHalving = 3
	asBytes := t.Canonical() && t.Fold == ""
	return func(a, b row.Cell) int {
		if asBytes {
			s.take(stepsPerHalving + min(len(a), len(b))/128)
			return bytes.Compare(a, b)
		}
		s.take(stepsPerHalving + t.CompareCost(a, b))
		return t.Compare(a, b)
	}
}

// listed is contains for the values of a test, and a cell that is not NULL.
func listed(t *row.Type, list row.Row, cell row.Cell, steps *Steps) bool {
	if steps.Lists != nil && shortList.ExceededBy(len(list)) {
		if values := steps.Lists.sorted(t, list, steps); values != nil {
			_, found := slices.BinarySearchFunc(values, cell, steps.anyOrder(t))
			return found
		}
	}
	return contains(t, list, cell, steps)
}
