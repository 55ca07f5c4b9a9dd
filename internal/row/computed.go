package row

import (
	"errors"
	"hash/crc32"
	"slices"
	"sync"
)

// A query can give its table further columns, which are computed from the stored ones and are in no row. Each gets a number from
// FirstComputed on, which is the same for every query that has the same column. So tests, orders, groups, routes and local indexes
// take it like any other. Code that may meet one uses Table.Cell and Table.ColumnAt, in the place of Row.Cell and Table.Columns.

// FirstComputed is the least number of a computed column. All are below twice that.
const FirstComputed = 1 << 28

// IsComputed reports whether a column's number is that of a computed one.
func IsComputed(column int) bool { return column >= FirstComputed }

// IsCostly reports whether it is that of one which is Costly.
func IsCostly(column int) bool { return IsComputed(column) && column&1 != 0 }

// Formula computes a cell. It never fails, and any goroutine may call it.
type Formula interface {
	// Value reads the given columns of a row.
	Value(r Row, from []int) Cell
	// Near is for a column that has a Twin. It returns, in order, the values that the twin can have where the column
	// has one that is not NULL. A row with a greater value has at least the first of them, and one with a lesser at
	// most the last.
	Near(value Cell) []Cell
}

// Computed is a computed column. It never changes.
type Computed struct {
	Column
	From    []int // the stored columns that it reads
	Formula Formula
	Text    string // the formula, for people
	// Key is the same for two of them only if their names are, and their values for the same cells. That holds in any process.
	Key string
	// Steps is about how many comparisons it costs. It is Costly if that is much more than reading a row does.
	Steps  int
	Costly bool
	// Twin is, for a day or the like in a time zone, the number of the same column in UTC, and otherwise 0. The two are
	// NULL in the same rows, and elsewhere close to each other.
	Twin int
}

// Reach returns the greatest or else the least value that the Twin can have where the column has a value.
func (c *Computed) Reach(value Cell, greatest bool) Cell {
	if value == nil {
		return nil
	}
	near := c.Formula.Near(value)
	if greatest {
		return near[len(near)-1]
	}
	return near[0]
}

// Value returns its cell for a row.
func (c *Computed) Value(r Row) Cell { return c.Formula.Value(r, c.From) }

// computedColumns has those of one revision of a table. None is ever dropped, since any plan or index may have its number.
type computedColumns struct {
	byNumber sync.Map // of *Computed

	mu    sync.Mutex
	bytes int
}

const mostComputedBytes = 32 << 20

// ErrTooManyComputed is for a table whose queries have had tens of thousands of different computed columns.
var ErrTooManyComputed = errors.New("this table has had too many different computed columns since the node started; " +
	"put the values that vary in tests, and not in expressions")

// Compute returns the number of a computed column. But for a rare collision, that does not depend on which others there are.
func (t *Table) Compute(c *Computed) (column int, err error) {
	all := t.computed
	all.mu.Lock()
	defer all.mu.Unlock()
	for hash := crc32.ChecksumIEEE([]byte(c.Key)); ; hash++ {
		if column = FirstComputed + int(hash%(FirstComputed/2))*2; c.Costly {
			column++
		}
		if known, taken := all.byNumber.Load(column); !taken {
			break
		} else if known := known.(*Computed); known.Key == c.Key && slices.Equal(known.From, c.From) {
			return column, nil
		}
	}
	const perColumn, perKeyByte = 512, 8
	if all.bytes > mostComputedBytes {
		return 0, ErrTooManyComputed
	}
	if all.bytes += perColumn; c.Twin == 0 { // Postgres has only so many zones
		all.bytes += perKeyByte * len(c.Key)
	}
	all.byNumber.Store(column, c)
	return column, nil
}

// Computed returns a computed column, or nil for a stored one.
func (t *Table) Computed(column int) *Computed {
	if !IsComputed(column) {
		return nil
	}
	c, _ := t.computed.byNumber.Load(column)
	return c.(*Computed)
}

// Twin returns that of a computed column, or 0 for any column without one.
func (t *Table) Twin(column int) int {
	if !IsComputed(column) {
		return 0
	}
	return t.Computed(column).Twin
}

// ColumnAt describes a stored or a computed column.
func (t *Table) ColumnAt(column int) *Column {
	if IsComputed(column) {
		return &t.Computed(column).Column
	}
	return &t.Columns[column]
}

// Cell returns a row's value in a stored or a computed column.
func (t *Table) Cell(r Row, column int) Cell {
	if IsComputed(column) {
		return t.Computed(column).Value(r)
	}
	return r.Cell(column)
}

// Stored returns the stored columns on which some columns depend. The result must not be changed.
func (t *Table) Stored(columns ...int) (stored []int) {
	if !slices.ContainsFunc(columns, IsComputed) {
		return columns
	}
	for _, column := range columns {
		if c := t.Computed(column); c != nil {
			stored = append(stored, c.From...)
		} else {
			stored = append(stored, column)
		}
	}
	return stored
}

// Naming returns a copy of the table, for a parser, whose method Column also finds some computed columns.
func (t *Table) Naming(computed []int) *Table {
	named := *t
	named.named = computed
	return &named
}

// Draft returns a copy of the table, for a parser, whose computed columns end with the copy.
func (t *Table) Draft() *Table {
	draft := *t
	draft.computed = new(computedColumns)
	return &draft
}

// Follow returns the number of a column in another revision of the table, or -1 if that lacks it or one that it is computed from.
func (t *Table) Follow(column int, to *Table) int {
	c := t.Computed(column)
	if c == nil {
		was := &t.Columns[column]
		return slices.IndexFunc(to.Columns, func(c Column) bool { return c.ID == was.ID && c.Type.Kind == was.Type.Kind })
	}
	moved := *c
	moved.From = make([]int, len(c.From))
	for i, from := range c.From {
		if moved.From[i] = t.Follow(from, to); moved.From[i] < 0 || !t.Type(from).Same(to.Type(moved.From[i])) {
			return -1
		}
	}
	if c.Twin != 0 {
		if moved.Twin = t.Follow(c.Twin, to); moved.Twin < 0 {
			return -1
		}
	}
	column, err := to.Compute(&moved)
	if err != nil {
		return -1
	}
	return column
}
