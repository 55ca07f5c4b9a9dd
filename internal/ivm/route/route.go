// Package route is the predicate index: given a changed row, it finds the views that the change may concern, in a time
// that does not depend on how many other views there are.
//
// A Template names some columns of a table. A view registers a Key for each combination of values in those columns that
// it cares about, such as "issue.project_id = 7". For each change, the index computes the key of every template of that
// table and looks it up. It may return a view that turns out not to care, but it never misses one.
//
// Any number of goroutines may use an Index at once. A view that adds keys while a batch is being matched may be found or not.
// So it first adds them, and then asks Missed about every batch that has been begun. Templates never change.
package route

import (
	"encoding/binary"
	"fmt"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Key is the hash of a template and the values of its columns.
type Key uint64

// Template is one way to turn a changed row into a Key.
type Template struct {
	Table   *row.Table
	Columns []int

	// Parent, if set, makes the key also depend on the one row that this row joins to by On. A view of "the issues of
	// project 7 that have label 3" is then told of a new label only if it is label 3 and its issue is in project 7,
	// without registering a key for each of the project's issues.
	Parent *Template
	On     []query.Join

	// Inside, if set, gives a row one key for each element of an array, or for each scalar at a path of a jsonb value.
	// A view of "the posts with the tag go" then hears only of those. A template with a Parent has none.
	Inside *Inside

	// Children, if set, gives a row one key for each of its children. A template with a Parent or an Inside has none.
	Children *Children

	// Order, if set, gives each row a Point. A view is then told only of the rows whose points are in its Range, so
	// that a top-50 list does not hear of changes far below its last row.
	Order []row.Sort

	// Sieve, if set, reports false for a change that can concern no view that has this template, whatever its values. It
	// plays no part in the keys, so templates that differ only in it cost one lookup.
	Sieve func(*store.Change) bool
	// Moves, if set, reports false for a change that can concern only the views which keep its row.
	Moves func(*store.Change) bool
	// Judge, if set, is equal only for templates whose Sieve and Moves give the same answers. One of those is then
	// asked for all, as for the plans of one query in hundreds of time zones.
	Judge string

	values store.Columns // those of its own row that the keys depend on
	name   string        // equal for templates that give the same keys and points
	salt   uint64
	keyed  store.Columns // those, and the point's
}

// Inside names an array, a path in a jsonb column, or the columns of a search by words (words.go).
type Inside struct {
	Column int
	Path   []string
	Words  []row.Sort
}

// NewTemplate completes a template.
func NewTemplate(t Template) *Template {
	t.name = fmt.Sprint(t.Table.ID, ".", t.Table.Generation, t.Columns, t.Order, t.On)
	t.values = store.Columns{}.With(t.Columns...)
	if t.Order != nil {
		t.name += fmt.Sprintf("%q", string(t.Order[0].Path))
	}
	if t.Inside != nil {
		t.name += fmt.Sprintf("%d%q%v", t.Inside.Column, t.Inside.Path, t.Inside.Words)
		t.values = t.values.With(t.Inside.Column).WithOrder(t.Inside.Words)
	}
	if t.Children != nil {
		t.name += ">" + t.Children.Template.name + ";"
		for _, j := range t.Children.Template.On {
			t.values = t.values.With(j.Parent)
		}
	}
	if t.Parent != nil {
		t.name += "<" + t.Parent.name
		for _, j := range t.On {
			t.values = t.values.With(j.Child)
		}
	}
	t.keyed = t.values.WithOrder(t.Order)
	t.salt = rows.Hasher{}.Bytes(0, []byte(t.name))
	return &t
}

// Key returns the key for the values of the template's columns, which are given as join keys so that equal values hash
// alike. Parent is the key of the parent row under the Parent template, or else 0.
func (t *Template) Key(h rows.Hasher, values []byte, parent Key) Key {
	return Key(h.Bytes(t.salt+uint64(parent), values))
}

// MemberKey returns the key for one member of what Inside names, given the key for the template's columns.
func (t *Template) MemberKey(h rows.Hasher, member row.Cell, columns Key) Key {
	if t.Inside.Words != nil {
		return t.Key(h, needleToken(member), columns)
	}
	var room [64]byte
	return t.Key(h, t.Table.Type(t.Inside.Column).AppendToken(room[:0], nil, member), columns)
}

// AppendValues adds the values that a row has in the template's columns to dst, as Key takes them.
func (t *Template) AppendValues(dst []byte, r row.Row) []byte {
	for _, column := range t.Columns {
		dst = t.Table.Type(column).AppendJoinKey(dst, t.Table.Cell(r, column))
	}
	return dst
}

// Range is an interval of points, with both ends included.
type Range struct{ Low, High uint64 }

// Everything is the range of all points.
var Everything = Range{0, ^uint64(0)}

// PointBytes is how much of a sort key a point has.
const PointBytes = 8

// Point returns the first eight bytes of a sort key as a number, with padding in place of missing bytes. Keys that are
// in order have points that are in order, or equal.
func Point(sortKey []byte, padding byte) uint64 {
	point := [8]byte{padding, padding, padding, padding, padding, padding, padding, padding}
	copy(point[:], sortKey)
	return binary.BigEndian.Uint64(point[:])
}

// AppendOrder adds to dst as much of a row's sort key as its point needs.
func AppendOrder(dst []byte, t *row.Table, order []row.Sort, r row.Row) []byte {
	return t.AppendKeyStart(dst, order, r, PointBytes)
}
