// Package localindex says what a local index is: one that a node builds in its own copy, and that Postgres knows nothing of.
//
// It promises that an index has the same ID after a restart, and one pointer for each revision of its table. It builds nothing.
// Any goroutine may use an Index once that has its number.
package localindex

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// Spec asks for a local index.
//
// The table may be that of any schema of the epoch. The spec follows the table and its columns through migrations.
type Spec struct {
	Table *row.Table
	// Order is the index's columns. The columns of the primary key are added at its end, as for every index.
	Order []row.Sort
	// Only makes the index partial, as in row.Index.
	Only []row.Restriction
	// Trigram asks for an index that serves store.Reader.Search. Order must then be one column of text, JSON or an
	// array, and Only empty.
	Trigram bool
	// Words, together with Trigram, asks for an index that serves store.Reader.SearchWords instead. Order is then columns of text.
	Words bool
}

// String describes the index for people, for example "issue (team_id, updated_at desc) where state".
func (s Spec) String() string {
	var order, only []string
	for _, sort := range s.Order {
		if order = append(order, s.Table.ColumnAt(sort.Column).Name+sort.Path.String()); sort.Desc {
			order[len(order)-1] += " desc"
		}
		if sort.NullsLow {
			order[len(order)-1] += map[bool]string{false: " nulls first", true: " nulls last"}[sort.Desc]
		}
	}
	for _, r := range s.Only {
		only = append(only, s.Table.Columns[r.Column].Name)
	}
	text := s.Table.Name + " (" + strings.Join(order, ", ") + ")"
	switch {
	case s.Words:
		return text + " by words"
	case s.Trigram && len(s.Order) > 0 && s.Table.Type(s.Order[0].Column).HasTokens():
		return text + " by contents"
	case s.Trigram:
		return text + " by trigrams"
	case only != nil:
		return text + " where " + strings.Join(only, " and ")
	}
	return text
}

// Index is a local index as one revision of its table has it.
type Index struct {
	run.Local
	// revisions maps a *row.Table to the *row.Index for that revision. All revisions of the index share the map, so that
	// a reader of an earlier schema keeps getting the same pointer.
	revisions *sync.Map
}

func searchable(t *row.Type) bool { return t.Kind == row.Text || t.HasTokens() }

// Define returns the index that a spec asks of a schema, without a number, or false if the spec is invalid there.
func Define(spec Spec, schema *row.Schema) (Index, bool) {
	t := schema.Heir(spec.Table)
	if t == nil || t.Hidden {
		return Index{}, false
	}
	x := Move(&row.Index{Table: spec.Table, Order: spec.Order, Only: spec.Only, Number: unnumbered}, t)
	unordered := func(s row.Sort) bool { return t.Type(s.Column).Ordered() == (s.Path != "") }
	switch {
	case x == nil:
		return Index{}, false
	case !spec.Trigram && (slices.ContainsFunc(x.Order, unordered) ||
		slices.ContainsFunc(x.Only, func(r row.Restriction) bool { return !t.Type(r.Column).Ordered() })):
		return Index{}, false
	case !spec.Trigram:
		x.Order = t.TotalOrder(x.Order)
	case len(x.Order) == 0 || len(x.Order) > 1 && !spec.Words || len(x.Only) > 0 || !searchable(t.Type(x.Order[0].Column)):
		return Index{}, false
	}
	local := run.Local{Index: x, Trigram: spec.Trigram, Words: spec.Words}
	local.ID = localID(local)
	return Index{local, new(sync.Map)}, true
}

// Move returns an index of the same columns in another revision of the table, or nil if one of them is not there.
func Move(x *row.Index, to *row.Table) *row.Index {
	moved := &row.Index{Table: to, Order: slices.Clone(x.Order), Only: slices.Clone(x.Only), Number: x.Number}
	move := func(place *int) bool {
		*place = x.Table.Follow(*place, to)
		return *place >= 0
	}
	for i := range moved.Order {
		if !move(&moved.Order[i].Column) {
			return nil
		}
	}
	for i := range moved.Only {
		if !move(&moved.Only[i].Column) {
			return nil
		}
	}
	return moved
}

// localID hashes everything that the bytes of a side file depend on, apart from its run.
func localID(l run.Local) uint64 {
	const formatVersion = 6
	x, hash := l.Index, xxhash.New()
	describe := func(values ...any) { _ = json.NewEncoder(hash).Encode(values) } // none of these can fail
	describe(formatVersion, l.Trigram, l.Words, x.Table.Name, x.Table.Birth)
	describeUse := func(place int, use any) {
		for _, stored := range x.Table.Stored(place) {
			c := &x.Table.Columns[stored]
			describe(c.ID, c.Type, c.Missing, use)
		}
		if c := x.Table.Computed(place); c != nil {
			describe(c.Key)
		}
	}
	for _, s := range x.Order {
		describeUse(s.Column, [...]any{s.Desc, s.NullsLow, s.Path})
	}
	for _, r := range x.Only {
		describeUse(r.Column, r.Ranges)
	}
	return hash.Sum64()
}

// FirstNumber is above the number of any index that a table has of its own.
const FirstNumber = 1 << 16

// unnumbered is the number of a local index that has not been chosen yet. Only a primary index has 0.
const unnumbered = -1

// In returns the index as another revision of its table has it. It reports false if the entries would not be the same
// there, because a column is gone or the labels of an enum have another order.
func (l Index) In(t *row.Table) (Index, bool) {
	if l.Index.Table == t {
		return l, true
	}
	known, ok := l.revisions.Load(t)
	if !ok {
		moved := Move(l.Index, t)
		if moved == nil || !moved.Same(l.Index) {
			return l, false
		}
		known, _ = l.revisions.LoadOrStore(t, moved)
	}
	l.Index = known.(*row.Index)
	return l, true
}

// Same reports whether two indexes have the same entries.
func (l Index) Same(other Index) bool {
	return l.Trigram == other.Trigram && l.Words == other.Words && l.Index.Same(other.Index)
}

// Numbered reports whether the index has been given to readers.
func (l Index) Numbered() bool { return l.Index.Number != unnumbered }

// Numbers is all the indexes that readers may know, in the order of their numbers. It belongs to one goroutine at a time.
type Numbers []Index

// Give returns a newly defined index as readers are to know it. One that they have known before is the same again.
func (n *Numbers) Give(l Index) Index {
	for _, known := range *n {
		if known.ID != l.ID {
			continue
		} else if known, ok := known.In(l.Index.Table); ok && known.Same(l) {
			return known
		}
	}
	l.Index.Number, *n = FirstNumber+len(*n), append(*n, l)
	l.revisions.Store(l.Index.Table, l.Index)
	return l
}
